#!/usr/bin/python3
"""Rows 75 and 162, and by what follows row 2. The maintenance server crashes every 15 s, and is back 2 s later, as by the guide's unit.
So it stays the maintenance server, and each boot counts the 30 s of `repair_after` anew. Another server's disk is lost, and is never
rebuilt. When the crashing server is at last given a new disk, the checkpoint is lost. With CONTROL=1 a third server crashes in its place.
"""
import shutil
import time

from by_hand import CONTROL, Site, hosts, shown
from kit import OK, MiB, verdict

SIZE, SERVERS, LAPS = 32 * MiB, hosts("s", 6), 3

with Site() as site:
    file = site.file("cluster", "catalog", SERVERS)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    file.saves("ocean", 1, size=SIZE)
    site.logs("maintenance_owner", *SERVERS)
    owner = next(host for host in SERVERS if "maintenance_owner" in site.log(host))
    lost, other = [host for host in SERVERS if host != owner][:2]
    crashing = other if CONTROL else owner
    site.stop(lost)
    began = time.time()
    for _ in range(LAPS):
        time.sleep(15)
        site.stop(crashing)
        time.sleep(2)
        site.start(crashing, file, "server", "--id", SERVERS.index(crashing))
    time.sleep(5)
    repairs, waited = site.log(*SERVERS).count('event="repair"'), time.time() - began
    site.stop(crashing)
    for host in lost, crashing:
        shutil.rmtree(site.data(host))
        site.start(host, file, "server", "--id", SERVERS.index(host))
    restart = file.restart("ocean", SIZE)
    verdict(repairs and restart.status == OK and not restart.wrong,
            f"{repairs} repairs in {waited:.0f} s without a server. After a second loss, a restart gives {shown(restart)}")
