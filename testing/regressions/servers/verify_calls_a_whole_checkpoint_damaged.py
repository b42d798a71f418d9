#!/usr/bin/python3
"""Rows 73 and 13: `sheaf verify` does not call damaged what is whole.

Two servers are added, and checkpoint 2 is saved. On a host that still has the old cluster file, `sheaf verify` says that the file is
damaged, and that the newest whole checkpoint is 1. `sheaf rm --after 1` then works there, and removes 2. It may fail for what it cannot
reach, but must not take that for damage. With CONTROL=1 the host has the new file.
"""

import re

from by_hand import CONTROL, MiB, Site, eventually, hosts, require
from kit import verdict

SERVERS = hosts("server", 8)
with Site() as site:
    real, old = site.file("real", "catalog", SERVERS[:6]), site.file("old", "catalog", SERVERS[:6])
    site.start_catalog(real, "catalog", "--format")
    site.start_servers(real, SERVERS[:6])
    real.saves("ocean", 1, size=32 * MiB)
    site.file("real", "catalog", SERVERS)
    site.start_servers(real, [None] * 6 + SERVERS[6:])
    require(eventually(lambda: "servers_changed" in site.log(*SERVERS), 60), "the servers are not added")
    real.saves("ocean", 2, size=32 * MiB)

    verified = (real if CONTROL else old).sheaf("verify", "ocean")
    require(real.sheaf("verify", "ocean").returncode == 0, "the file is damaged after all")
verdict(
    not re.search("ocean is damaged|whole is 1", verified.stderr),
    f"of a whole file `sheaf verify` says {verified.stderr.strip() or 'that it is intact'!r}",
)
