"""What an operator does about a refused recovery, and about what servers have set aside."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import found_in, require

BACKUP = "as to a backup"
NEWEST = "To keep the newest"


def recover(cluster, choice):
    """Runs `sheaf recover`, and answers a refusal with the `--without` that it names for the `choice`. Gives what it then says."""
    said = cluster.sheaf("recover")
    if offer := re.search(f"{choice}, use `--without ([0-9,]+)`", said.stderr):
        said = cluster.sheaf("recover", "--without", offer[1])
    require(said.returncode == 0, f"the recovery fails: {said.stderr}")
    return said.stdout.strip()


def having_set_aside(cluster):
    """The numbers of the servers that have set anything aside."""
    return {int(file.parent.name.removeprefix("server-")) for file in found_in(cluster.dir, "data/server-*/aside.*")}


def is_purged(cluster):
    """Whether `sheaf purge --yes` succeeds, and leaves no file that was set aside under either of its names."""
    aside = found_in(cluster.dir, "data/server-*/aside.*")
    names = aside + [file.with_name(file.name.removeprefix("aside.")) for file in aside]
    return cluster.sheaf("purge", "--yes").returncode == 0 and not any(file.exists() for file in names)
