#!/usr/bin/python3
"""Rows 19, 46 and 135. The maintenance server crashes every 15 s, and is back 2 s later, as by the guide's unit. So it stays the
maintenance server, and each boot counts every lease anew. What a killed job was saving is never freed, and its restart's saves get
NO_SPACE. With CONTROL=1 another server crashes in its place.
"""
import os
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

from by_hand import CONTROL, Site, hosts
from kit import NAMES, OK, Job, MiB, deal, eventually, found_in, layout, mounted, require, shim, verdict

SIZE, SERVERS = 160 * MiB, hosts("s", 6)

with ExitStack() as disks, Site() as site:
    site.data("s0").parent.mkdir()
    for host in SERVERS:
        site.data(host).symlink_to(disks.enter_context(mounted("-t", "tmpfs", "-o", "size=56m", "none")))
    file = site.file("cluster", "catalog", SERVERS)
    site.start_catalog(file, "catalog", "--format")
    with patch.dict(os.environ, LD_PRELOAD=str(shim(Path(__file__).with_name("slowly_writing_disk.c"))), WRITE_MS="40"):
        site.start_servers(file, SERVERS)
    site.logs("maintenance_owner", *SERVERS)
    owner = next(host for host in SERVERS if "maintenance_owner" in site.log(host))
    crashing = next(host for host in SERVERS if (host == owner) != CONTROL)
    load, ended = layout(deal(SIZE, MiB, 2), SIZE), threading.Event()

    def written():
        return sum(it.stat().st_size for host in SERVERS for it in found_in(site.data(host), "*.open"))

    def keep_crashing():
        while not ended.wait(15):
            site.stop(crashing)
            time.sleep(2)
            site.start(crashing, file, "server", "--id", SERVERS.index(crashing))

    with Job(file, 2, 1) as job:
        job.call("load", load), job.call("fill", 1), job.start("write", "ocean", 1)
        require(eventually(lambda: written() > 0.8 * SIZE, 30), "the save does not get that far")
    require(file.kept() == {}, "the save has ended before its job was killed")
    crashes, began, tries = threading.Thread(target=keep_crashing), time.time(), []
    crashes.start()
    try:
        with Job(file, 2, 1) as job:
            while OK not in tries and time.time() < began + 45:
                tries.append(job.save(load, "ocean", 1).status)
    finally:
        ended.set(), crashes.join()
    verdict(tries == [OK], f"in {time.time() - began:.0f} s after a job's death, its restart's saves give {[NAMES[it] for it in tries]}")
