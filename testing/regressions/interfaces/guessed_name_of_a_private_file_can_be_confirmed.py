#!/usr/bin/python3
"""Row 79. DIR/run is closed to others, and a job saves a file there. Another user guesses its name, and saves a file of that name in a
folder of his own. The two folders' `.sheaf/changing` must not show him that the names are equal. With CONTROL=1 his guess is wrong."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import OWNER, STRANGER, as_user, attempt, directory, require, run, small_load  # noqa: E402
from kit import OK, Folder, Job, verdict  # noqa: E402

os.umask(0o022)
stranger = as_user(STRANGER)


def hints_of_a_save(place, user, name):
    """What the stranger can list while the job that has saved `name` runs."""
    folder = Folder(directory(place, user, 0o755))
    run(*as_user(user), "mkdir", "-m", "700", folder.dir / "run")
    with Job(folder, wrap=lambda rank: as_user(user)) as job:
        require(job.save(small_load(), name, 1).status == OK, "the save failed")
        hints = attempt(*stranger, "ls", folder.dir / ".sheaf/changing").stdout.split()
        job.leave()
    return set(hints)


guess = "run/wrong" if os.environ.get("CONTROL") == "1" else "run/secret"
shared = hints_of_a_save("store", OWNER, "run/secret") & hints_of_a_save("his", STRANGER, guess)
verdict(not shared, f"his guess is confirmed by {sorted(shared)}")
