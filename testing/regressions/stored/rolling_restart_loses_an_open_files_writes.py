#!/usr/bin/python3
"""Promise 7: when a server dies, the call still succeeds. A job has written to an open file. Two of six servers are restarted with
their disks, one after the other, and the cluster shows full redundancy in between. Then the job closes."""
from changing import *

SIZE = 48 * MiB


def closes(*more):
    with ClusterByHand(6, 0) as cluster:
        with Steps(cluster, ["open a world new sheaf:f", f"write a 0+ {SIZE // 2} o", *more, "pause written", "close a => close"]) as job:
            job.reach("written")
            for id in 2, 3:
                time.sleep(10)
                until_whole(cluster)
                cluster.kill("server", id)
                cluster.start("server", id)
                require(eventually(lambda: cluster.is_up("server", id), 30), "the server did not start")
            job.go("written"), job.finish()
        return job.of("close") == [0, 0] and exported(cluster, "f") == f"o*{SIZE}", job.err()[-250:]


require(closes("sync a")[0], "the control, which syncs first, failed")
is_kept, why = closes()
verdict(is_kept, "the close has committed" if is_kept else f"the close fails, and the job's writes are lost: {why}")
