#!/usr/bin/python3
"""Rows 2 and 3: a checkpoint that was saved while one server was failing survives the loss of another. One disk of six spoils a block
of each stripe that a full save writes to it, and reports success. The save succeeds, and another server is lost.
With CONTROL=1 the disk is sound."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, NAMES, OK, deal, layout, may_not_fire, require, shim, verdict

SIZE = 96 * MiB
load, cluster = layout(deal(SIZE, 65536, 4), SIZE), Cluster(6, 2, flags=["--keep", 1])
cluster.env |= {"LD_PRELOAD": str(shim(Path(__file__).with_name("one_bad_block.c"))), "SHIM_DIR": str(cluster.faults)}
with cluster, Job(cluster) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    if os.environ.get("CONTROL") == "1":
        may_not_fire("one_bad_block.c")
    else:
        cluster.fault(cluster.role("server")[1]["id"], "spoil")
    saved = job.save(load, "f", 2)
    cluster.destroy(cluster.role("server")[4])
    read, older = job.read(load, "f"), job.read(load, "f", 1)
    verdict(
        (saved.status, read.status, read.number, read.wrong) == (OK, OK, 2, 0),
        f"the save gave {NAMES[saved.status]}; after the loss of one server the newest reads as {NAMES[read.status]}, and "
        f"the first as {NAMES[older.status]}",
    )
