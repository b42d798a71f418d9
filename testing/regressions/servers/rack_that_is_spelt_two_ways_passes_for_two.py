#!/usr/bin/python3
"""Rows 31 and 75: a wrong cluster file never weakens what is stored.

One rack's servers have `rack1`, `Rack1` and `rack1 ` for their failure domain. Nothing warns, `sheaf status` shows full redundancy, and
the loss of that rack takes the checkpoint. It holds if the file is refused or warned of, or the names count as one.
With CONTROL=1 they are spelt alike.
"""

import re

from by_hand import CONTROL, MiB, OK, Site, hosts, require, shown
from kit import verdict

RACKS = (["rack1"] * 3 if CONTROL else ["rack1", "Rack1", "rack1 "]) + ["rack2", "rack3", "rack4"] * 2
SERVERS = hosts("server", len(RACKS))
with Site() as site:
    file = site.file("real", "catalog", SERVERS, lambda number: f'failure_domain = "{RACKS[number]}"')
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    saved, status = file.save("ocean", 1, 16 * MiB), file.sheaf("status")
    if re.search("Rack1|bad cluster file", status.stdout + status.stderr + site.log(*SERVERS)):
        verdict(True, "the names are pointed out")
    require(saved.returncode == 0, f"the save fails: {saved.stderr}")
    site.stop(*SERVERS[:3])
    restart = file.restart("ocean", 16 * MiB)
verdict(
    restart.status == OK, f"`sheaf status` says {status.stdout.splitlines()[-1]!r}, and without one rack a restart gets {shown(restart)}"
)
