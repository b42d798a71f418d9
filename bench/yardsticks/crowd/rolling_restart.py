#!/usr/bin/env python3
"""Restarts every server in turn while a job saves. The last line is the worst save over a healthy one, or inf if one failed.

No disk is lost, and only one server is down at a time. Another job then reads the newest checkpoint.
"""
import argparse
import math
import os
import signal
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from rig import MB, Cluster, Job, counts, load

SIZE = 960 * MB


def roll(cluster: Cluster) -> None:
    for number in range(options.servers):
        began = time.monotonic()
        os.kill(cluster.pids["server", number], signal.SIGKILL if options.kill else signal.SIGTERM)
        time.sleep(0.1)
        cluster.sheaf("up", cluster.dir)
        time.sleep(max(0, began + options.apart - time.monotonic()))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--apart", type=float, default=1, help="seconds from one restart to the next")
parser.add_argument("--servers", type=int, default=96)
parser.add_argument("--disk", type=int, default=5, help="MB/s of each server")
parser.add_argument("--kill", action="store_true", help="end the servers with SIGKILL, and not with SIGTERM")
options = parser.parse_args()

with Cluster(options.servers, 0, "etcd", options.disk * MB) as cluster:
    with Job(cluster, 4, patience=400) as job, ThreadPoolExecutor() as pool:
        job.layout(SIZE)
        healthy = statistics.median(job.save("f", number).seconds for number in (1, 2, 3))
        newest = 3
        times = []
        rolling = pool.submit(roll, cluster)
        for number in count(newest + 1):
            before = counts()
            saved = job.save("f", number, expect=None)
            written = (counts() - before)["servers_write_bytes"] / SIZE
            print(f"save {number}: status {saved.status} after {saved.seconds:.1f} s; {written:.2f} x written; load {load()}")
            times.append(math.inf if saved.status else saved.seconds)
            newest = newest if saved.status else number
            if rolling.done():
                break
        rolling.result()
    with Job(cluster, 3) as reader:
        reader.layout(SIZE, 10851)
        assert reader.read("f").number == newest, "A CONFIRMED SAVE IS LOST, or a failed one is visible"
print(f"healthy {healthy:.1f} s; in the roll, median {statistics.median(times):.1f} and worst {max(times):.1f}")
print(f"{max(times) / healthy:.2f}")
