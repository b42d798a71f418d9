#!/usr/bin/python3
"""Rows 31 and 75: a wrong cluster file never weakens what is stored.

Three hosts are in three racks. The entry for the first host's second disk is copied from the last one, and keeps that one's rack. Nothing
warns, `sheaf status` shows full redundancy, and the loss of that one host takes a checkpoint. It holds if the file is refused or warned
of. With CONTROL=1 the entry has its host's rack.
"""

import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile, shown
from kit import OK, RELEASE, SCRATCH, MiB, attempt, kill_and_wait, require, run, verdict

NETWORK = f"127.{random.randrange(64, 255)}.{random.randrange(256)}"
HOSTS = [f"{NETWORK}.{number}" for number in (1, 2, 3)]
# Only some saves put a group on both of the host's servers.
FILES, SIZE = [f"ocean{number}" for number in range(24)], 8 * MiB
site = SCRATCH / "site"
run(RELEASE / "sheaf", "init", site, "--catalog", HOSTS[2], "--servers", ",".join(HOSTS), "--data", site / "data")
file = ClusterFile(site / "cluster.toml")
text = file.path.read_text()
for number, host in enumerate(HOSTS, 1):
    text = text.replace(f'failure_domain = "{host}"', f'failure_domain = "rack{number}"')
rack = "rack1" if CONTROL else "rack3"
file.path.write_text(f'{text}\n[[servers]]\nid = 3\naddress = "{HOSTS[0]}:7401"\ndir = "data/server-3"\nfailure_domain = "{rack}"\n')

try:
    started = attempt(RELEASE / "sheaf", "up", site)
    if "bad cluster file" in started.stderr and not CONTROL:
        verdict(True, "the file is refused")
    require(started.returncode == 0, f"the cluster does not start: {started.stderr}")
    require(file.sheaf("recover").returncode == 0, "the new catalog cannot be used")
    for name in FILES:
        file.saves(name, 1, size=SIZE)
    status = file.sheaf("status").stdout
    if "Warning" in status:
        verdict(True, "`sheaf status` warns")
    kill_and_wait(*(int((site / f"run/server-{number}.pid").read_text().split()[0]) for number in (0, 3)))
    for name in FILES:
        if (restart := file.restart(name, SIZE)).status != OK:
            break
finally:
    file.sheaf("down", site)
verdict(restart.status == OK, f"`sheaf status` says {status.splitlines()[-1]!r}, and without one host a restart gets {shown(restart)}")
