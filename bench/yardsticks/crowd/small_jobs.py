#!/usr/bin/env python3
"""How long 30 small jobs' saves take beside a large job's calls. The last line is the 99th percentile, in seconds.

Each small job saves 1 MB over and over. Three are busy, and the others rest for about two seconds in between.
They run alone, beside the large job's saves, and beside its restarts. Every job's last checkpoint is then read back.
"""
import argparse
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from threading import Event

from rig import MB, Cluster, Job, load

BUSY_JOBS = 3


def keep_saving(index: int, job: Job, numbers: Iterator[int], stop: Event) -> list[float]:
    rest = 0.1 if index < BUSY_JOBS else 2
    times = []
    while not stop.wait(random.uniform(0, 2 * rest)):
        times.append(job.save(f"small{index}", next(numbers)).seconds)
    return times


def beside(name: str, jobs: list[Job], numbers: Iterator[int], work: Callable[[], str]) -> float:
    """Has the small `jobs` save while `work` is done, prints how they fared, and gives the 99th percentile."""
    stop = Event()
    with ThreadPoolExecutor(len(jobs)) as pool:
        series = [pool.submit(keep_saving, index, job, numbers, stop) for index, job in enumerate(jobs)]
        try:
            result = work()
        finally:
            stop.set()
        times = sorted(seconds for one in series for seconds in one.result())
    slowest = times[len(times) * 99 // 100]
    print(f"{name:15} {len(times)} saves: median {times[len(times) // 2]:.2f} s, 99% {slowest:.2f}, worst {times[-1]:.2f}; "
          f"{result}load {load()}")
    return slowest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", type=int, default=20, help="MB/s of each server")
    for name, default in dict(jobs=30, nodes=12, servers=24, aggregators=0, megabytes=2400, calls=2).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    numbers = count(1)
    with Cluster(options.servers, options.aggregators, disk_rate=options.disk * MB) as cluster, ExitStack() as stack:
        large = stack.enter_context(Job(cluster, options.nodes))
        large.layout(options.megabytes * MB)
        large.call("fill", 1)
        small = [stack.enter_context(Job(cluster, 1)) for _ in range(options.jobs)]
        for index, job in enumerate(small):
            job.layout(MB)
            job.save(f"small{index}", next(numbers))

        def rest() -> str:
            time.sleep(4)
            return ""

        def save() -> str:
            times = [large.call("write", f"large{call}", 1).seconds for call in range(options.calls)]
            return f"the large saves took {[round(seconds, 1) for seconds in times]} s; "

        def restart() -> str:
            return f"the restart took {large.read('large0').seconds:.1f} s; "

        beside("alone", small, numbers, rest)
        slowest = beside("beside saves", small, numbers, save)
        beside("beside a read", small, numbers, restart)
        for index, job in enumerate(small):
            job.read(f"small{index}")
    print(f"{slowest:.2f}")


main()
