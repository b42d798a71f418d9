#!/usr/bin/python3
"""docs/deploy.md: a running job follows the cluster file at its next call. A job opens a file. The six servers are then
put into three racks, in the one cluster file that all use. Later the job writes and closes."""
from changing import *

SIZE = 32 * MiB
in_racks = lambda text: re.sub(r'dir = "data/server-(\d)"', lambda it: f'{it[0]}\nfailure_domain = "rack{int(it[1]) // 2}"', text)
steps = ["open a world new sheaf:f", "pause racks", "open b world new sheaf:g", f"write b 0+ {SIZE // 2} o", "close b => control",
         f"write a 0+ {SIZE // 2} o", "close a"]
with ClusterByHand(6, 0) as cluster, Steps(cluster, steps) as job:
    job.reach("racks")
    change_list(cluster, in_racks)
    until_whole(cluster)
    job.go("racks"), job.finish()
    require(job.of("control") == [0, 0], "the control, which opens after the change, failed")
    verdict(not job.failures(), f"all servers are up, and the failures are {job.failures()} {job.err()[-250:]}")
