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
    cluster.restart_servers()
    measure("restart")
    for number in (1, 2):
        cluster.destroy(cluster.role("catalog")[0])
        cluster.sheaf("up", cluster.dir, *cluster.flags)
        recovery = cluster.sheaf("recover")
        require(recovery.returncode == 0, f"the recovery failed: {recovery.stderr[-300:]}")
        cluster.up()
        measure(f"recovery {number}")
    verdict(max(peaks.values()) <= 512, f"the largest server has peaked at {peaks} MB")
