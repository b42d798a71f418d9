#!/usr/bin/python3
"""Promise 7: when a rank dies, the others get one outcome within 30 s. Only a call that may have committed waits for a quorum.
A save fails. The syncs of four disks in six begin to hang after the coordinator has found a quorum, and before the failure is
copied. Rank 0 dies while it waits for those copies. A paused rank holds the roll call, which lies between the two steps."""
from by_hand import *

load = layout(deal(MiB, 8192, 3), MiB)

with ClusterByHand(servers=6, sick=True) as cluster, Job(cluster, ranks=3, nodes=3, LD_PRELOAD="") as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    # Number 0 is invalid, so this save fails at once.
    job.ranks[2].stdin.write(b"write f 0\n")
    time.sleep(2)
    job.ranks[2].send_signal(signal.SIGSTOP)
    for rank in job.ranks[:2]:
        rank.stdin.write(b"write f 0\n")
    time.sleep(3)
    for server in range(2, 6):
        cluster.fault(server, "hang-sync")
    job.ranks[2].send_signal(signal.SIGCONT)
    time.sleep(1.5)
    require(not select.select([job.pipe], [], [], 0)[0], "the save ended too soon")
    job.ranks[0].kill()
    outcome = outcome_within(job, 31, without=[0])
    if outcome:
        verdict(isinstance(outcome.status, int), f"the survivors have {named(outcome.status)}")
    require(cluster.is_up("catalog", 0), "the catalog does not answer")
    verdict(False, "the survivors of a failed save have no outcome 31 s after a rank's death, although the catalog answers")
