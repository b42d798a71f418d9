#!/usr/bin/python3
"""Rows 75 and 162. A server crashes half a second after each start, and is started again 2 s later, as by the guide's unit. It is of no
use, but each sight of it ends its 30 s of grace. So its stripes are never rebuilt. With CONTROL=1 it stays down.
"""
import time

from by_hand import CONTROL, Site, hosts
from kit import MiB, verdict

SIZE, SERVERS, SECONDS = 16 * MiB, hosts("s", 6), 55

with Site() as site:
    file = site.file("cluster", "catalog", SERVERS)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    file.saves("ocean", 1, size=SIZE)
    site.logs("maintenance_owner", *SERVERS)
    crashing = next(host for host in SERVERS if "maintenance_owner" not in site.log(host))
    site.stop(crashing)
    began, crashes = time.time(), 1
    while not (is_repaired := 'event="repair"' in site.log(*SERVERS)) and time.time() < began + SECONDS:
        time.sleep(2)
        if not CONTROL:
            site.start(crashing, file, "server", "--id", SERVERS.index(crashing))
            time.sleep(0.5)
            site.stop(crashing)
            crashes += 1
    verdict(is_repaired, f"after {crashes} crashes in {time.time() - began:.0f} s, its stripes are {'' if is_repaired else 'not '}rebuilt")
