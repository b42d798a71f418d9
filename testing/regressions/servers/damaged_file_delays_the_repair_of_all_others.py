#!/usr/bin/python3
"""Row 162: repair starts after 30 s for a server that is down. But beside one file that is beyond repair, such as one that a resume has
set aside, each maintenance server takes itself for stuck after 10 s, and hands over. The next counts the 30 s anew. With CONTROL=1 there
is no such file.
"""
import re
import time

from by_hand import CONTROL, Site, hosts
from kit import MiB, eventually, found_in, verdict

SIZE, SERVERS = 16 * MiB, hosts("s", 6)

with Site() as site:
    file = site.file("cluster", "catalog", SERVERS)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    site.logs("maintenance_owner", *SERVERS)
    others = [host for host in SERVERS if "maintenance_owner" not in site.log(host)][-3:]
    if not CONTROL:
        file.saves("damaged", 1, size=SIZE)
        site.stop(*others)
        for host in others:
            for lost in found_in(site.data(host), "*.sealed"):
                lost.unlink()
            site.start(host, file, "server", "--id", SERVERS.index(host))
    file.saves("ocean", 1, size=SIZE)
    site.stop(others[0])
    began = time.time()
    has_begun = eventually(lambda: re.search('event="degraded" file=ocean', site.log(*SERVERS)), 50)
    verdict(has_begun, f"{time.time() - began:.0f} s after a server's death, the repair has {'begun' if has_begun else 'not begun'}. "
                       f"Maintenance was given up {site.log(*SERVERS).count('leaving maintenance')} times")
