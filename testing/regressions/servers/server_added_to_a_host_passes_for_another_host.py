#!/usr/bin/python3
"""Rows 160, 75 and 31, and docs/deploy.md: "Each host is its own failure domain".

A host gets a second disk. Its server is added as the guide says, with a number, an address and a folder. It counts as a failure domain of
its own, `sheaf status` shows full redundancy, and the loss of that one host takes the checkpoint. It holds if the file is refused or warned
of. With CONTROL=1 the entry also names the host as its failure domain.
"""

import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile, shown
from kit import OK, RELEASE, SCRATCH, MiB, attempt, eventually, kill_and_wait, read_or_empty, require, run, verdict

NETWORK = f"127.{random.randrange(64, 255)}.{random.randrange(256)}"
HOSTS = [f"{NETWORK}.{number}" for number in (1, 2, 3)]
site = SCRATCH / "site"
run(RELEASE / "sheaf", "init", site, "--catalog", HOSTS[2], "--servers", ",".join(HOSTS), "--data", site / "data")
file = ClusterFile(site / "cluster.toml")
added = file.path.read_text() + f'\n[[servers]]\nid = 3\naddress = "{HOSTS[0]}:7401"\ndir = "data/server-3"\n'
if CONTROL:
    added += f'failure_domain = "{HOSTS[0]}"\n'


def start_with(text):
    (site / "new").write_text(text)
    (site / "new").rename(file.path)
    started = attempt(RELEASE / "sheaf", "up", site)
    if "bad cluster file" in started.stderr:
        verdict(True, "the file is refused")
    require(started.returncode == 0, f"the cluster does not start: {started.stderr}")


def logs():
    return "".join(map(read_or_empty, site.glob("log/server-*.log")))


try:
    start_with(file.path.read_text())
    require(file.sheaf("recover").returncode == 0, "the new catalog cannot be used")
    file.saves("ocean", 1)
    start_with(added + "retired = true\n")
    start_with(added)
    require(eventually(lambda: "servers_changed" in logs(), 60), "the server is not taken into service")
    file.saves("ocean", 2, size=16 * MiB)
    status = file.sheaf("status").stdout
    if "Warning" in status:
        verdict(True, "`sheaf status` warns")
    kill_and_wait(*(int((site / f"run/server-{number}.pid").read_text().split()[0]) for number in (0, 3)))
    restart = file.restart("ocean", 16 * MiB)
finally:
    file.sheaf("down", site)
verdict(restart.status == OK, f"`sheaf status` says {status.splitlines()[-1]!r}, and without one host a restart gets {shown(restart)}")
