#!/usr/bin/python3
"""Promises 6 and 55: a close that has failed never becomes visible. While the catalog is away, rank 0 closes a handle that has written nothing,
and cannot tell it so. Ranks 0 and 1 then close one of their two handles, which has overwritten the file with a sync half way. If that fails,
rank 0 is slow to reach the catalog again, and rank 2 appends through an open of its own. Nothing of the failed close may show."""
from by_hand import *

sys.path.insert(0, str(HERE.parent / "stored"))
from steps import Steps, exported, take

STEPS = ["2: open c self old sheaf:f", "0: open x self old sheaf:f", "0,1: open a pair old sheaf:f", "0,1: open b pair old sheaf:f",
         "0: write b 0 100 x", "0,1: sync b", "0: write b 100 100 x", "pause written", "0: close x => idle", "0,1: close b => failed",
         "pause closed", "2: write c 200 8 n", "2: close c => appended"]

with ClusterByHand(servers=3) as cluster:
    take(cluster, ["open a world new sheaf:f", "write_all a 0+ 100 o", "close a"])
    with Steps(cluster, STEPS, ranks=3) as job:
        job.reach("written")
        cluster.kill("catalog", 0)
        job.go("written")
        require(eventually(lambda: job.of("idle"), 60), "the first close did not return")
        # A close may also wait for the catalog.
        has_failed_at_once = eventually(lambda: len(job.of("failed")) == 2, 15)
        [first] = job.of("idle", "pid")
        if has_failed_at_once:
            send(first, signal.SIGSTOP)
        cluster.start("catalog", 0)
        job.go("closed")
        require(eventually(lambda: job.of("appended"), 100), "the last close did not return")
        send(first, signal.SIGCONT)
        job.finish()
    require(all(job.of("failed")), "the close did not fail")
    found = exported(cluster, "f")
verdict(found in ("o*200", "o*200 n*8"), f"after a failed close that wrote x, and another that appended n, the file has {found}")
