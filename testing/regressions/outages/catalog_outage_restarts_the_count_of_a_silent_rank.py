#!/usr/bin/python3
"""Promise 20: when a rank dies, the others get one outcome within 30 s, not counting the time in which the catalog does not answer.
Rank 0 freezes for good in a save. 17 s later the catalog pauses for 7 s. In the control it does not."""
from concurrent.futures import ThreadPoolExecutor

from by_hand import *

OUTAGE = 7
load = layout(deal(MiB, 8192, 3), MiB)


def seconds_to_an_outcome(outage):
    with Cluster(3, 1) as cluster, Job(cluster, ranks=3, nodes=3) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        for rank in job.ranks[:2]:
            rank.stdin.write(b"write f 2\n")
        time.sleep(2)
        job.ranks[0].send_signal(signal.SIGSTOP)
        began = time.time()
        job.ranks[2].stdin.write(b"write f 2\n")
        time.sleep(17)
        catalog = cluster.role("catalog")[0]["pid"]
        if outage:
            send(catalog, signal.SIGSTOP)
            time.sleep(outage)
            send(catalog, signal.SIGCONT)
        require(job.finish(without=[0]).status == PEER_LOST, "the others did not lose rank 0")
        return time.time() - began - outage


with ThreadPoolExecutor() as pool:
    control, found = pool.map(seconds_to_an_outcome, [0, OUTAGE])
require(control <= 30, f"the control took {control:.0f} s")
verdict(found <= 30, f"the outcome took {found:.0f} s beside the outage of {OUTAGE} s, and {control:.0f} s without one")
