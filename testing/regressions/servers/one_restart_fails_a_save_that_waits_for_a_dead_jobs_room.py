#!/usr/bin/python3
"""Rows 24, 83 and 135. A job is killed in a save, and its restart needs that room, for which it waits 34 s. Meanwhile the catalog is
restarted once, or with WHO=server the maintenance server. The dead job's lease of 30 s is then counted anew, and the save gets NO_SPACE.
With CONTROL=1 another server is restarted.
"""
import os
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

from by_hand import CONTROL, Site, hosts, shown
from kit import OK, Job, MiB, deal, eventually, found_in, layout, mounted, require, shim, verdict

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
    load = layout(deal(SIZE, MiB, 2), SIZE)

    def written():
        return sum(it.stat().st_size for host in SERVERS for it in found_in(site.data(host), "*.open"))

    with Job(file, 2, 1) as job:
        job.call("load", load), job.call("fill", 1), job.start("write", "ocean", 1)
        require(eventually(lambda: written() > 0.8 * SIZE, 30), "the save does not get that far")
    require(file.kept() == {}, "the save has ended before its job was killed")
    with Job(file, 2, 1) as job:
        job.call("load", load), job.call("fill", 1), job.start("write", "ocean", 1)
        time.sleep(20)
        if CONTROL or os.environ.get("WHO") == "server":
            host = next(host for host in SERVERS if (host == owner) != CONTROL)
            site.stop(host)
            time.sleep(2)
            site.start(host, file, "server", "--id", SERVERS.index(host))
        else:
            site.stop(host := "catalog")
            time.sleep(2)
            site.start_catalog(file, host)
        saved = job.finish()
    verdict(saved.status == OK, f"with one restart of {host}, the save gives {shown(saved)} after {saved.seconds:.0f} s")
