#!/usr/bin/python3
"""Rows 13, 9 and 71: `NOT_COMMITTED` was never committed.

The servers' disks move to new hosts, and the cluster gets a new catalog by `sheaf recover`. The old catalog is left running. No server
follows it, or even answers, but it was verified once. A job that still has the old cluster file is told that a saved file has no
checkpoint, and `sheaf ls` lists one that has expired. With CONTROL=1 the old catalog restarts first.
"""

from by_hand import CONTROL, OK, Site, hosts, require, shown
from kit import NOT_COMMITTED, verdict

OLD, NEW = hosts("old", 5), hosts("new", 5)
with Site() as site:
    old, new = site.file("old", "former", OLD), site.file("new", "catalog", NEW)
    site.start_catalog(old, "former", "--format")
    site.start_servers(old, OLD)
    old.saves("ocean", 1)
    site.stop(*OLD)
    for source, target in zip(OLD, NEW, strict=False):
        site.data(source).rename(site.data(target))
    site.start_catalog(new, "catalog", "--format")
    site.start_servers(new, NEW)
    require(new.sheaf("recover").returncode == 0, "the recovery fails")
    new.saves("ocean", 2, 3)
    new.saves("ice", 1)
    if CONTROL:
        site.stop("former")
        site.start_catalog(old, "former")

    restart, kept = old.restart("ice"), old.kept()
    require(new.restart("ice").status == OK, "the real cluster lacks the file")
is_stale = isinstance(kept, dict) and kept != {"ocean": [2, 3], "ice": [1]}
verdict(
    restart.status != NOT_COMMITTED and not is_stale,
    f"with the old file a restart of ice gets {shown(restart)}, and `sheaf ls` gives {kept}",
)
