#!/usr/bin/python3
"""Row 24: connections that are reset only delay a job.
Three nodes save in strands to disks that need 34 s for it. Three times, 14 s apart, the connections of rank 0 are reset.
Nothing else fails, and every new connection works at once. The save must not get SHEAF_UNAVAILABLE. With CONTROL=1 nothing is reset."""

import os
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, NAMES, OK, SCRATCH, deal, eventually, found_in, layout, require, require_root, run, shim, verdict
from strands import requiring_strands

require_root("reset connections")
NODES, RANKS = 3, 6
SIZE = 576 * MiB
load = layout(deal(SIZE, 1 << 16, RANKS), SIZE)
paced = SCRATCH / "paced"
paced.touch()


def reset_connections_of(pid):
    """Gives how many there were."""
    own = [line.split()[2:4] for line in run("ss", "-Htnp", "state", "established").splitlines() if f"pid={pid}," in line]
    require(own, "the leader has no connection")
    run("ss", "-K", "-t", " or ".join(f"( src {near} and dst {far} )" for near, far in own))
    return len(own)


with Cluster(
    10,
    aggregators=0,
    PACED_WHILE=str(paced),
    PACED_MB_A_SECOND="2",
    SHEAF_INTERFACE="lo",
    LD_PRELOAD=str(shim(Path(__file__).with_name("paced_disk.c"))),
) as cluster:
    with Job(cluster, RANKS, NODES, patience=300, wrap=requiring_strands) as job:
        job.call("load", load)
        job.call("fill", 1)
        job.start("write", "f", 1)
        require(eventually(lambda: len(found_in(cluster.dir, "data/server-*/*.open")) >= 30, 60), "the save did not begin")
        counts = []
        for seconds in () if os.environ.get("CONTROL") else (1, 14, 14):
            time.sleep(seconds)
            counts.append(reset_connections_of(job.ranks[0].pid))
        save = job.finish()
        paced.unlink()
        verdict(
            save.status == OK,
            f"the save gives {NAMES[save.status]} after {save.seconds} s and resets of {counts} connections. {save.error}",
        )
