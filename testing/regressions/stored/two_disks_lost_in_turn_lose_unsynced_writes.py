#!/usr/bin/python3
"""Promise 7: when a server dies, the call still succeeds. A job has written to an open file, and has not synced. Two of six disks are
replaced, one after the other, with time for a repair in between. Then the job closes."""
from changing import *

SIZE = 48 * MiB
with ClusterByHand(6, 0) as cluster:
    with Steps(cluster, ["open a world new sheaf:f", f"write a 0+ {SIZE // 2} o", "pause written", "close a => close"]) as job:
        job.reach("written")
        for server in cluster.role("server")[2:4]:
            time.sleep(10)
            # Status admits that it cannot vouch for the open file only once all else has its redundancy.
            require(eventually(lambda: cluster.status()["degraded_bytes"] == 0 or has_exposed_writes(cluster), 90), "the cluster stays degraded")
            cluster.destroy(server)
            cluster.start("server", server["id"])
            require(eventually(lambda: cluster.is_up("server", server["id"]), 30), "the server did not start")
        job.go("written"), job.finish()
    is_kept = job.of("close") == [0, 0] and exported(cluster, "f") == f"o*{SIZE}"
    verdict(is_kept, "the close has committed" if is_kept else f"the close fails, and the job's writes are lost: {job.err()[-250:]}")
