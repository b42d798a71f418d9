#!/usr/bin/env python3
"""How long a repair takes while saves keep coming, and what it costs them. The last line is the repair's seconds."""
import argparse
import os
import shutil
import signal
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from rig import MB, Cluster, Job, load

VICTIM = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", type=int, default=40, help="MB/s of each server")
    parser.add_argument("--idle", action="store_true", help="without saves")
    for name, default in dict(nodes=12, servers=48, megabytes=3600).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with Cluster(options.servers, disk_rate=options.disk * MB) as cluster, Job(cluster, options.nodes) as job:
        job.layout(options.megabytes * MB)
        job.save("old", 1)
        job.layout(options.megabytes * MB // 6)
        job.call("fill", 1)
        usual = min(job.call("write", "new", number).seconds for number in (1, 2))
        cluster.sheaf("rm", "new")
        os.kill(cluster.pids["server", VICTIM], signal.SIGKILL)
        shutil.rmtree(cluster.dir / "data" / f"server-{VICTIM}")
        cluster.up()
        began = time.monotonic()
        times: list[float] = []
        with ThreadPoolExecutor(1) as pool:
            repair = pool.submit(cluster.await_repair)
            while not options.idle and not repair.done():
                times.append(job.call("write", "new", 3 + len(times)).seconds)
            repair.result()
        seconds = time.monotonic() - began
        job.layout(options.megabytes * MB)
        job.read("old")
    saves = f"{len(times)} saves took a median of {statistics.median(times):.2f} s, and {usual:.2f} before; " if times else ""
    print(f"whole after {seconds:.1f} s; {saves}load {load()}")
    print(f"{seconds:.1f}")


main()
