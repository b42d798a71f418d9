#!/usr/bin/python3
"""Promise 7: once too few servers are left, the error comes within 60 s. The end of a file has rotted on all servers.
Their disks are slow, so that reading 1.5 GiB takes as long as terabytes would."""
from by_hand import *

SIZE, END = 1536 * MiB, 8 * MiB


def objects(cluster):
    return {path for path in cluster.dir.rglob("*") if path.is_file() and path.stat().st_size > 2 * MiB and "server" in path.parent.name}


cluster = Cluster(3, 1)
cluster.env |= {"LD_PRELOAD": str(shim(HERE / "slow_reads.c")), "SHIM_DIR": str(cluster.faults)}
with cluster, Job(cluster) as job:
    whole = layout(deal(SIZE, MiB, 4), SIZE)
    require(job.save(layout(deal(SIZE - END, MiB, 4), SIZE), "f", 1).status == OK, "the first save failed")
    earlier = objects(cluster)
    require(job.save(layout([[(SIZE - END, END)], [], [], []], SIZE), "f", 2).status == OK, "the second save failed")
    of_the_end = objects(cluster) - earlier
    require(len(of_the_end) >= 3, f"the end of the file is in {of_the_end}")
    for path in of_the_end:
        with open(path, "r+b") as stored:
            # Every stripe, since those of one group may be in different places on their servers.
            for stripe in range(path.stat().st_size // MiB):
                stored.seek(stripe * MiB + MiB // 2)
                stored.write(b"rot" * 100)
    for server in range(3):
        cluster.fault(server, "slow-reads")
    job.call("load", whole)
    job.start("read", "f", 2, -1)
    outcome = outcome_within(job, 61)
    is_in_time = outcome is not None
    cluster.heal()
    outcome = outcome or outcome_within(job, 120)
    require(outcome and outcome.status in (CORRUPT, UNAVAILABLE), f"the read was not refused: {outcome}")
verdict(is_in_time, f"the read gave {named(outcome.status)} after {outcome.seconds} s, although the disks were slow only for 61")
