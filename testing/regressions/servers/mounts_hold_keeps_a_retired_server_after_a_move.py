#!/usr/bin/python3
"""Rows 160 and 156: the guide's recipes to move and to retire servers work under a mount, whose holds follow repairs.
A program has a file open through the mount, and reads nothing. All servers are moved with their folders, and then one is retired.
Its folder must become empty, as the guide has the operator wait for that. With CONTROL=1 the servers are only restarted."""
import atexit
import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, Site, hosts
from kit import MiB, RELEASE, SCRATCH, attempt, eventually, found_in, require, require_root, verdict

require_root("mount")


def is_whole():
    status = json.loads(file.sheaf("status", "--json").stdout)
    return status["degraded_bytes"] == 0 and all(process["up"] for process in status["processes"])


def objects_left():
    return len(found_in(site.data(new[3]), "*.sealed"))


with Site() as site:
    old, new = hosts("old", 4), hosts("old" if CONTROL else "new", 4)
    file = site.file("all", "catalog", old)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, old)
    file.saves("ocean", 1, size=32 * MiB)
    point = SCRATCH / "mounted"
    point.mkdir()
    atexit.register(subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | file.env).kill)
    atexit.register(attempt, "umount", "--lazy", point)
    require(eventually((point / "ocean").exists, 60), "the mount does not start")

    with open(point / "ocean", "rb"):
        site.stop(*old)
        for source, target in zip(old, new, strict=True):
            site.data(source).rename(site.data(target))
        site.file("all", "catalog", new)
        site.start_servers(file, new)
        require(eventually(lambda: file.save("other", 1).returncode == 0, 120) and eventually(is_whole, 120), "the cluster is not back")
        require(objects_left(), "server 3 has nothing")
        site.file("all", "catalog", new, lambda number: "retired = true" * (number == 3))
        require(eventually(is_whole, 120), "the retired server's stripes are not moved")
        require(file.sheaf("purge", "--yes").returncode == 0, "the purge fails")
        is_drained = eventually(lambda: not objects_left(), 60)
        verdict(is_drained, f"the retired server has {objects_left()} objects left, with full redundancy")
