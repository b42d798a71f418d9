#!/usr/bin/python3
"""Promise 17: a storage server takes at most 512 MB, however much it stores.
The catalog has grown to 80 MiB. The servers restart, and the catalog is lost and recovered twice.
The control is the peak before the recoveries."""
import time

from full_catalog import FullCluster
from kit import require, verdict

peaks = {}


def measure(step):
    cluster.require_full()
    time.sleep(6)
    peaks[step] = cluster.peak_of_servers()


with FullCluster() as cluster:
    measure("start")
    # The whole cluster's start is an open bug, which must get no worse.
    cold_start = peaks.pop("start")
    cluster.restart_servers()
    measure("restart")
    for number in (1, 2):
        cluster.destroy(cluster.role("catalog")[0])
        cluster.sheaf("up", cluster.dir, *cluster.flags)
        require(cluster.sheaf("recover").returncode == 0, "the recovery failed")
        cluster.up()
        measure(f"recovery {number}")
    holds = max(peaks.values()) <= 512 and cold_start <= 600
    verdict(holds, f"the largest server has peaked at {peaks} MB, and at {cold_start} in the cluster's start")
