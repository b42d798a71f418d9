#!/usr/bin/python3
"""Promises 9 and 29: a restart gets the newest checkpoint, and `sheaf recover` finds all that was saved.

All servers have been moved, and have saved more. Later the catalog is put back from before the move, and the old hosts boot first.
They are then sent the present cluster file. So they vote for the real servers as those boot in turn, and each drops its saves.
With CONTROL=1 the old hosts keep their old file.
"""
import shutil

from by_hand import CONTROL, Site, hosts, shown
from kit import OK, eventually, require, verdict

OLD, NEW = hosts("old", 5), hosts("new", 5)
with Site() as site:
    old, new = site.file("old", "catalog", OLD), site.file("new", "catalog", NEW)
    site.start_catalog(old, "catalog", "--format")
    site.start_servers(old, OLD)
    old.saves("ocean", 1)
    site.stop(*OLD, "catalog")
    for source, copy in zip([*OLD, "catalog"], [*NEW, "backup"], strict=True):
        shutil.copytree(site.data(source), site.data(copy))
    site.start_catalog(new, "catalog")
    site.start_servers(new, NEW)
    require(eventually(lambda: all("server_moved" in site.log(host) for host in NEW), 90), "the servers do not move")
    new.saves("ocean", 2, 3, 4)

    site.stop(*NEW, "catalog")
    shutil.rmtree(site.data("catalog"))
    site.data("backup").rename(site.data("catalog"))
    site.start_catalog(new, "catalog")
    site.start_servers(old, OLD)
    require(eventually(lambda: old.kept() == {"ocean": [1]}, 90), "the old hosts do not vouch for the catalog")
    old.saves("other", 1)
    if not CONTROL:
        site.file("old", "catalog", NEW)

    signs = "server_moved", "catalog_outdated", "does not have this process", "LOST OR ROLLED BACK"
    for number, host in enumerate(NEW):
        (site.dir / f"{host}.log").unlink()
        site.start(host, new, "server", "--id", number)
        require(eventually(lambda host=host: any(sign in site.log(host) for sign in signs), 90), f"{host} does not reach the catalog")
    site.stop(*OLD)
    recovery = new.sheaf("recover")
    restart = new.restart("ocean")
    verdict((restart.status, restart.number, restart.wrong) == (OK, 4, 0),
            f"4 was saved, and a restart gets {shown(restart)}. The recovery said: {(recovery.stdout + recovery.stderr).strip()}")
