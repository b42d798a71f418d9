#!/usr/bin/python3
"""Rows 13 and 243: one server is empty, and another's disk gives EIO for a while. No checksum has failed, so a restart must not get
CORRUPT, past which `resume` would go back. It must succeed once the disk reads again. With CONTROL=1 the disk gives no error.
"""
import os
import shutil
from pathlib import Path

from by_hand import CONTROL, Site, hosts, shown
from kit import MiB, OK, UNAVAILABLE, shim, verdict

SIZE, SERVERS = 16 * MiB, hosts("s", 4)

with Site() as site:
    file, is_unreadable = site.file("cluster", "catalog", SERVERS), site.dir / "unreadable"
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    file.saves("ocean", 1, size=SIZE)
    site.stop("s1")
    if not CONTROL:
        is_unreadable.touch()
        os.environ |= {"LD_PRELOAD": str(shim(Path(__file__).with_name("unreadable_objects.c"))), "UNREADABLE_WHILE": str(is_unreadable)}
    site.start("s1", file, "server", "--id", 1)
    os.environ.pop("LD_PRELOAD", None)
    site.stop("s0")
    shutil.rmtree(site.data("s0"))
    site.start("s0", file, "server", "--id", 0)
    meanwhile = file.restart("ocean", SIZE)
    is_unreadable.unlink(missing_ok=True)
    afterwards = file.restart("ocean", SIZE)
    verdict(meanwhile.status in (OK, UNAVAILABLE) and (afterwards.status, afterwards.wrong) == (OK, 0),
            f"a restart gets {shown(meanwhile)}, and afterwards {shown(afterwards)}")
