#!/usr/bin/python3
"""Promise 160: the recipe to move servers with their folders works.

One of three servers is restarted, and dies after the catalog has recorded its process, but before its own folder has. The cluster is then
shut down, and that server is moved with its latest folder. It passes for a replaced host, so the catalog is never verified.
All calls fail, and `sheaf recover` refuses. With CONTROL=1 that start is not interrupted.
"""
import os
import shutil

from by_hand import CONTROL, Site, hosts
from kit import KIT, eventually, found_in, read_or_empty, require, shim, verdict

OLD = hosts("server-", 3)
NEW = [*OLD[:2], "moved"]
with Site() as site:
    file = site.file("file", "catalog", OLD)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, OLD)
    file.saves("ocean", 1)
    require(eventually(lambda: any("ocean" in read_or_empty(it) for it in found_in(site.data(OLD[2]), "catalog.[01]")), 60),
            "it has no copy")
    site.stop(OLD[2])
    if not CONTROL:
        os.environ["LD_PRELOAD"] = str(shim(KIT.parent / "servers/dies_before_its_copy.c"))
    site.start(OLD[2], file, "server", "--id", 2)
    os.environ.pop("LD_PRELOAD", None)
    require(CONTROL or eventually(lambda: site.running[OLD[2]].poll() is not None, 60), "the server does not die")
    if CONTROL:
        file.saves("other", 1)

    site.stop(*OLD, "catalog")
    shutil.copytree(site.data(OLD[2]), site.data("moved"))
    file = site.file("file", "catalog", NEW)
    site.start_catalog(file, "catalog")
    site.start_servers(file, NEW)
    if eventually(lambda: "server_moved" in site.log("moved"), 30):
        verdict(file.restart("ocean").number == 1, "the server has moved")
    verdict(False, f"the server has not moved. `ls` gives: {file.kept()} `recover` gives: {file.sheaf('recover').stderr.strip()}")
