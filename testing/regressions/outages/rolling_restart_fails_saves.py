#!/usr/bin/python3
"""Servers that are restarted one at a time fail no call, however quickly they follow each other.
Six servers with slow disks are killed and started in turn, without a pause and without end, while a job saves and reads."""
import itertools
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, Cluster, Hung, Job, MiB, deal, eventually, has_ended, layout, require, send, shim, verdict

SERVERS = 6
SIZE = 64 * MiB
whole = layout(deal(SIZE, MiB, 2), SIZE)
is_over = threading.Event()


def roll(cluster):
    """Gives the number of restarts."""
    for count, how in enumerate(itertools.cycle([signal.SIGTERM, signal.SIGKILL])):
        if is_over.is_set():
            return count
        pid = cluster.role("server")[count % SERVERS]["pid"]
        send(pid, how)
        assert eventually(lambda pid=pid: has_ended(pid), 30)
        cluster.up()


def first_problem(job):
    for number in (1, 2, 3):
        try:
            saved = job.save(whole, "f", number)
            read = job.read(whole, "f")
        except Hung as error:
            return f"checkpoint {number}: {error}"
        if (saved.status, read.status, read.number, read.wrong) != (OK, OK, number, 0):
            return f"checkpoint {number}: {saved}, {read}"


slow_writes = str(shim(Path(__file__).with_name("slow_writes.c")))
with Cluster(SERVERS, 0, LD_PRELOAD=slow_writes) as cluster, Job(cluster, 2, patience=240) as job, ThreadPoolExecutor() as pool:
    rolling = pool.submit(roll, cluster)
    try:
        problem = first_problem(job)
    finally:
        is_over.set()
    restarts = rolling.result()
require(problem or restarts >= SERVERS, f"only {restarts} restarts")
verdict(not problem, problem or f"three saves and reads succeeded during {restarts} restarts")
