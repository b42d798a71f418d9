#!/usr/bin/python3
"""Row 160: servers that are started with empty folders go into service.

All three servers lose their disks, while a retired one runs on. It has no vote, so it must not keep them out as the maintenance server.
"""
import shutil

from by_hand import Site, hosts
from kit import eventually, verdict

SERVERS = hosts("server-", 4)
with Site() as site:
    file = site.file("file", "catalog", SERVERS, lambda number: "retired = true" * (number == 3))
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, [None, None, None, SERVERS[3]])
    site.logs("maintenance_owner", SERVERS[3])
    site.start_servers(file, SERVERS[:3])
    file.saves("ocean", 1)
    site.stop(*SERVERS[:3])
    for host in SERVERS[:3]:
        shutil.rmtree(site.data(host))
    site.start_servers(file, SERVERS[:3])
    is_saved = eventually(lambda: file.save("ice", 1).returncode == 0, 100)
    verdict(is_saved, "a save succeeds" if is_saved else f"every save fails: {site.log(SERVERS[0])[-300:]}")
