#!/usr/bin/python3
"""Rows 81 and 31: only a purge of its own cluster removes what a server has set aside, whatever another cluster's file says.

After a recovery the operator makes a second cluster from copies of the folders. Its file still has the real address for one server.
`sheaf purge --yes` there removes what that real server has set aside. With CONTROL=1 that address is changed too.
"""
import shutil

from by_hand import CONTROL, Site, hosts
from kit import eventually, found_in, require, verdict

REAL, COPIES = hosts("real", 5), hosts("copy", 5)
with Site() as site:
    def aside(host):
        return found_in(site.data(host), "aside.*.catalog")
    real, second = site.file("real", "catalog", REAL), site.file("second", "other", [*COPIES[:4], (COPIES if CONTROL else REAL)[4]])
    site.start_catalog(real, "catalog", "--format")
    site.start_servers(real, REAL)
    real.saves("ocean", 1)
    site.stop("catalog", *REAL)
    for source, copy in zip(REAL, COPIES, strict=True):
        shutil.copytree(site.data(source), site.data(copy))
    shutil.rmtree(site.data("catalog"))
    for file, catalog, servers in [(second, "other", COPIES if CONTROL else COPIES[:4]), (real, "catalog", REAL)]:
        site.start_catalog(file, catalog, "--format")
        site.start_servers(file, servers)
        require((recovered := file.sheaf("recover")).returncode == 0, f"the recovery fails: {recovered.stderr}")
    require(eventually(lambda: aside(REAL[4]) and aside(COPIES[0]), 30), "nothing is set aside")

    purged = second.sheaf("purge", "--yes")
    require(not aside(COPIES[0]), f"the second cluster's own servers are not purged: {purged.stderr}")
    left = aside(REAL[4])
verdict(bool(left), f"the real server has {len(left)} copies of the catalog set aside. The purge says {purged.stderr.strip()!r}")
