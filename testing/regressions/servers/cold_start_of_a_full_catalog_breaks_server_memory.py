#!/usr/bin/python3
"""Promise 17: a storage server takes at most 512 MB, however much it stores.
A whole cluster starts with a catalog of 80 MiB, and one save is refused."""
import time

from full_catalog import FullCluster
from kit import verdict

with FullCluster() as cluster:
    cluster.require_full()
    time.sleep(6)
    peak = cluster.peak_of_servers()
    verdict(peak <= 512, f"the largest server has peaked at {peak} MB")
