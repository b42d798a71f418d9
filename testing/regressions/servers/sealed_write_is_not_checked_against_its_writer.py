#!/usr/bin/python3
"""Rows 2 and 3: a checkpoint that was saved while one server was failing survives the loss of another.

One server of six has a bad bit in the memory that it receives stripes in. It must compare each with its writer's checksum, also with
encryption. Otherwise it stores a checksum of the wrong bytes, and passes the read-back. With CONTROL=1 the memory is sound.
"""
from pathlib import Path

from by_hand import CONTROL
from kit import NAMES, OK, Cluster, Job, MiB, deal, layout, may_not_fire, require, shim, verdict

SIZE = 96 * MiB
load = layout(deal(SIZE, 65536, 4), SIZE)
cluster = Cluster(6, 2, flags=["--keep", 1])
cluster.env |= {"LD_PRELOAD": str(shim(Path(__file__).with_name("bad_receive_buffer.c"))), "BAD_MEMORY_DIR": str(cluster.faults)}
with cluster, Job(cluster) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    if CONTROL:
        may_not_fire("bad_receive_buffer.c")
    else:
        (cluster.faults / "server-1").touch()
    saved = job.save(load, "f", 2)
    cluster.heal()
    cluster.destroy(cluster.role("server")[4])
    read = job.read(load, "f")
verdict((saved.status, read.status, read.number, read.wrong) == (OK, OK, 2, 0),
        f"the save gave {NAMES[saved.status]}, and after the loss of one server the newest reads as {NAMES[read.status]}")
