#!/usr/bin/python3
"""Rows 2 and 3: a checkpoint that was saved while one server was failing survives the loss of another.

One disk of six fails in the middle of a save, which its server notices. It comes back without one block of each new object,
and the server is restarted. The save succeeds, and another server is lost. With CONTROL=1 the server is not restarted.
"""
import os
import time

from by_hand import CONTROL, Site, hosts, shown
from guide_sized import PACED, paced
from kit import KIT, OK, SCRATCH, Job, MiB, deal, eventually, layout, require, shim, verdict

SIZE, SERVERS, SICK, LOST = 240 * MiB, hosts("server-", 6), 1, 4
load, faults = layout(deal(SIZE, 65536, 4), SIZE), SCRATCH / "faults"
faults.mkdir()
slow = paced(3)
slow["LD_PRELOAD"] += f" {shim(KIT / 'disk_shim.c')}"
os.environ.update({name: str(value) for name, value in slow.items()}, SHIM_DIR=str(faults))


def lose_a_block(path):
    """The file keeps its length and its times, as it does when a disk loses a block."""
    before = path.stat()
    with open(path, "r+b") as file:
        file.seek(MiB + MiB // 2)
        file.write(bytes(4096))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


with Site() as site:
    store, sick = site.file("cluster", "catalog", SERVERS), SERVERS[SICK]
    site.start_catalog(store, "catalog", "--format")
    site.start_servers(store, SERVERS)

    def long_objects():
        return [path for path in site.data(sick).glob("*.open") if path.stat().st_size >= 4 * MiB]

    with Job(store, patience=300) as job:
        job.call("load", load)
        job.call("fill", 1)
        PACED.touch()
        job.start("write", "f", 1)
        require(eventually(long_objects, 120), "the save did not begin")
        time.sleep(3)
        (faults / f"{SICK}.eio").touch()
        site.logs("disk_failed", sick)
        if not CONTROL:
            site.stop(sick)
        for path in long_objects():
            lose_a_block(path)
        (faults / f"{SICK}.eio").unlink()
        if not CONTROL:
            site.start(sick, store, "server", "--id", SICK)
        saved = job.finish()
        require(saved.status == OK, f"the save gives {shown(saved)}")
        PACED.unlink()
        site.stop(SERVERS[LOST])
        read = job.read(load, "f")
verdict((read.status, read.wrong) == (OK, 0), f"after the loss of one server, a read gives {shown(read)}")
