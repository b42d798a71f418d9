#!/usr/bin/python3
"""Promise 7: when one of three catalog members dies, the call still succeeds.
Each member has been restarted, and so has had other identities. Then, after each of a few power cuts, only two members
boot: one that was up before, and the one that was not, with its disk intact. A save must succeed each time.
With the argument `control`, no member has been restarted."""
from by_hand import *

RESTARTS, CUTS = 0 if "control" in sys.argv else 3, 5
load = layout(deal(8192, 4096, 2), 8192)

with ClusterByHand(servers=3, aggregators=0, catalog="etcd") as cluster, Job(cluster, ranks=2, nodes=1) as job:
    numbers = iter(range(1, 10**6))

    def save(times=1):
        require(all(job.save(load, "f", next(numbers)).status == OK for _ in range(times)), "a save failed")

    for member in [0, 1, 2] * RESTARTS:
        cluster.kill("catalog", member)
        cluster.start("catalog", member)
        require(eventually(lambda: cluster.is_up("catalog", member), 60), "a member did not rejoin")
        save(5)
    cluster.kill("catalog", 0, 1, 2)
    up = [0, 2]
    cluster.start("catalog", *up)
    save()
    for cut in range(1, CUTS + 1):
        cluster.kill("catalog", *up)
        up = [up[1], 3 - sum(up)]
        cluster.start("catalog", *up)
        job.start("write", "f", next(numbers))
        outcome = outcome_within(job, 45)
        if not outcome or outcome.status != OK:
            break
    ended = [member for member in up if cluster.own["catalog", member].poll() is not None]
    log = (cluster.dir / f"catalog-{up[1]}.by-hand.log").read_text().rpartition("FromPartner")[2]
    verdict(outcome and outcome.status == OK, f"after power cut {cut}, with members {up} started, a save gives "
            f"{outcome or 'nothing in 45 s'}. Members that have ended: {ended}. Told that it was removed: {'permanently removed' in log}")
