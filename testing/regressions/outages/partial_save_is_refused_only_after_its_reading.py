#!/usr/bin/python3
"""Promise 7: once too few servers are left, the error comes within 60 s. A save of 4 KiB has the servers read what it inherits,
which takes two of them over a minute, as 30 GB would at 300 MB/s. The save could do without one. After 3 s one of those two dies, and the third."""
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 512 * MiB

cluster = Cluster(3, 2)
cluster.env |= {"LD_PRELOAD": str(shim(Path(__file__).with_name("slow_reads.c"))), "SHIM_DIR": str(cluster.faults)}
with cluster, Job(cluster, patience=200) as job:
    require(job.save(layout(deal(SIZE, MiB, 4), SIZE), "f", 1).status == OK, "the first save failed")
    job.call("load", layout([[(0, 4096)], [], [], []], SIZE))
    job.call("fill", 2)
    cluster.fault(1, "slow-reads")
    cluster.fault(2, "slow-reads")
    job.start("write", "f", 2)
    time.sleep(3)
    for server in cluster.role("server")[::2]:
        send(server["pid"], signal.SIGKILL)
    killed = time.time()
    outcome = job.finish()
    seconds = round(time.time() - killed)
    require(outcome.status == UNAVAILABLE, f"the save was not refused: {outcome}")
verdict(seconds <= 60, f"the error came {seconds} s after the servers died")
