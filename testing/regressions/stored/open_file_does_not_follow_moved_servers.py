#!/usr/bin/python3
"""docs/deploy.md: a running job follows the cluster file at its next call. A job has a file open for reading.
Two of six servers move to other addresses, one after the other, with their disks. Then the job reads on."""
from changing import *

SIZE = 64 * MiB
with ClusterByHand(6, 0) as cluster:
    require(not take(cluster, ["open a world new sheaf:f", f"write_all a 0+ {SIZE // 2} o", "close a"]).failures(), "the save failed")
    steps = ["open a world read sheaf:f", "read a 0 10", "pause moved", "open b world read sheaf:f", f"read b 0 {SIZE} => control",
             f"read a 0 {SIZE} => read", f"read a 0 {SIZE} => again"]
    with Steps(cluster, steps) as job:
        job.reach("moved")
        for server in cluster.role("server")[2:4]:
            cluster.kill("server", server["id"])
            edit(cluster, lambda text: text.replace(server["address"], free_address()))
            cluster.start("server", server["id"])
            time.sleep(3)
            until_whole(cluster)
        job.go("moved"), job.finish(150)
    require(job.of("control") == [0, 0], "the control, which opens after the change, failed")
    verdict(not job.failures(), f"all servers are up, and the failures are {job.failures()} {job.err()[-250:]}")
