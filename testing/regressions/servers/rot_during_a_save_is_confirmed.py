#!/usr/bin/python3
"""Rows 2 and 3: a checkpoint that was saved while one server was failing survives the loss of another. One disk of six spoils a block
of each stripe that a full save writes to it, and reports success. The save succeeds, and another server is lost.
Then it spoils only six stripes, which a read-back of a sample would miss. With CONTROL=1 the disk is sound."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, NAMES, OK, deal, layout, may_not_fire, require, require_faults_fired, shim, verdict

SIZE = 96 * MiB
load, bad_disk = layout(deal(SIZE, 65536, 4), SIZE), shim(Path(__file__).with_name("one_bad_block.c"))


def mistake(**limit):
    cluster = Cluster(6, 2, flags=["--keep", 1])
    cluster.env |= {"LD_PRELOAD": str(bad_disk), "SHIM_DIR": str(cluster.faults), **limit}
    with cluster, Job(cluster) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        if os.environ.get("CONTROL") == "1":
            may_not_fire("one_bad_block.c")
        else:
            cluster.fault(cluster.role("server")[1]["id"], "spoil")
        saved = job.save(load, "f", 2)
        cluster.destroy(cluster.role("server")[4])
        read, older = job.read(load, "f"), job.read(load, "f", 1)
    require_faults_fired()
    if (saved.status, read.status, read.number, read.wrong) == (OK, OK, 2, 0):
        return None
    return (
        f"the save gave {NAMES[saved.status]}; after the loss of one server the newest reads as {NAMES[read.status]}, and "
        f"the first as {NAMES[older.status]}"
    )


# The sparse fault comes first, so that the other's mark cannot pass for its own.
found = {"six stripes": mistake(SHIM_MOST="6"), "every stripe": mistake()}
verdict(not any(found.values()), "; ".join(f"{case}: {wrong or 'the checkpoint was whole'}" for case, wrong in found.items()))
