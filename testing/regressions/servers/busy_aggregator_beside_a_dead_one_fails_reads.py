#!/usr/bin/python3
"""Promise 19: when an aggregator dies, the call succeeds.
256 nodes gather a file of 113 MB. One aggregator of two is killed. Then jobs of one rank, like the members of an ensemble,
each read a sample of the file at the same time. The control is `alive`, in which none is killed."""
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

NODES, READERS = 256, int(os.environ.get("READERS", 200))
SIZE = NODES * 400 * 1100
SAMPLE = layout([[(offset, 60_000) for offset in range(0, SIZE - 60_000, MiB)]], SIZE)

with Cluster(4, 2) as cluster, ExitStack() as stack:
    with Job(cluster, NODES, NODES, SHEAF_DOMAINS="gather") as job:
        require(job.save(layout(deal(SIZE, 1100, NODES), SIZE), "f", 1).status == OK, "the save failed")
        job.leave()
    jobs = [stack.enter_context(Job(cluster, 1, 1, patience=200)) for _ in range(READERS)]
    for job in jobs:
        job.call("load", SAMPLE)
    if "alive" not in sys.argv:
        send(cluster.role("aggregator")[-1]["pid"], signal.SIGKILL)
    for job in jobs:
        job.start("read", "f", 0, 1)
    outcomes = [job.finish() for job in jobs]
    failed = [read for read in outcomes if read.status != OK or read.wrong]
    verdict(not failed, f"{len(failed)} of {READERS} reads failed, and the last ended after {max(it.seconds for it in outcomes)} s: {failed[:2]}")
