#!/usr/bin/python3
"""Rows 29, 164, 13 and 31: a catalog that has gone back is refused, and `sheaf recover` then finds all that was saved.

The servers move to new hosts with copies of their folders, and take three saves. The catalog is then put back from before the move,
and the old hosts boot before the new. They verify it, and it begins a new generation. So it overrules all five real servers, which
drop the saves from their copies. `sheaf recover` says that nothing is lacking.
With LOST=1 the catalog is lost instead, and recovered on a host that has the old file. With CONTROL=1 the old hosts stay off.
"""

import os
import re
import shutil

from by_hand import CONTROL, Site, eventually, hosts, require, shown
from kit import verdict

OLD, NEW, IS_LOST = hosts("old", 5), hosts("new", 5), bool(os.environ.get("LOST"))
with Site() as site:
    old, new = site.file("old", "catalog", OLD), site.file("new", "catalog", NEW)
    site.start_catalog(old, "catalog", "--format")
    site.start_servers(old, OLD)
    old.saves("ocean", 1)
    site.stop("catalog", *OLD)
    for source, copy in zip([*OLD, "catalog"], [*NEW, "backup"], strict=False):
        shutil.copytree(site.data(source), site.data(copy))
    site.start_catalog(new, "catalog")
    site.start_servers(new, NEW)
    require(eventually(lambda: all("server_moved" in site.log(host) for host in NEW), 60), "the servers do not move")
    new.saves("ocean", 2, 3)
    new.saves("ice", 1)
    site.stop("catalog", *NEW)

    shutil.rmtree(site.data("catalog"))
    if not IS_LOST:
        site.data("backup").rename(site.data("catalog"))
    site.start_catalog(new, "catalog", *["--format"] * IS_LOST)
    if not CONTROL:
        site.start_servers(old, OLD)
        if IS_LOST:
            old.sheaf("recover")
        eventually(lambda: new.sheaf("ls").returncode == 0, 15)
        site.stop(*OLD)
    site.start_servers(new, NEW)
    eventually(lambda: re.search("catalog_outdated|set_aside", site.log(*NEW)), 15)
    recovered = new.sheaf("recover")
    kept, restart = new.kept(), new.restart("ocean") if recovered.returncode == 0 else None
said = (recovered.stdout or recovered.stderr).splitlines()[0]
names_a_choice = recovered.returncode != 0 and "--without" in recovered.stderr
verdict(
    names_a_choice or kept == {"ocean": [2, 3], "ice": [1]},
    f"ocean 2, ocean 3 and ice 1 were saved. `sheaf recover` says {said!r}, {kept} is kept, and a restart gets "
    f"{restart and shown(restart)}",
)
