#!/usr/bin/python3
"""Promises 19 and 24: no call fails, and no rule of MPI-IO breaks, because a rank is paused or a server is out.
A program that checks atomic mode and the shared pointer runs over and over under such faults."""
import itertools
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from every_store import name_in, on_every_store
from steps import HERE, Cluster, Launch, descendants, kill_and_wait, read_or_empty, require, send, verdict

CLIENT = [sys.executable, "-m", "mpi4py", HERE / "overlapping_ranks.py"]
# One for each shape of the client's atomic calls.
FEWEST_JOBS = 4
FEWEST_PAUSES = 20
OUTAGE_SECONDS = 3
PATIENCE_SECONDS = 300


def harm_servers(store):
    if not isinstance(store, Cluster):
        return
    for role in "server", "aggregator", "catalog":
        victim = store.role(role)[0]["pid"]
        send(victim, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        kill_and_wait(victim)
        time.sleep(OUTAGE_SECONDS)
        store.up()
    store.destroy(store.role("server")[1])
    time.sleep(OUTAGE_SECONDS)
    store.up()


def pause_ranks(job, dice):
    """Goes on until the job has ended, and gives the number of pauses."""
    pauses = 0
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not job.ends(0.2 * dice.random()) and time.monotonic() < deadline:
        ranks = [pid for pid in descendants(job.process.pid) if read_or_empty(Path(f"/proc/{pid}/cmdline")).startswith(sys.executable)]
        for rank in dice.sample(ranks, min(1, len(ranks))):
            send(rank, signal.SIGSTOP)
            time.sleep(dice.choice([0.01, 0.01, 0.2, 0.2, 2]))
            send(rank, signal.SIGCONT)
            pauses += 1
    return pauses


def problems_of(store):
    dice = random.Random(1)
    pauses = 0
    with ThreadPoolExecutor(1) as pool:
        harm = pool.submit(harm_servers, store)
        for turn in itertools.count(1):
            # On an ordinary path MPI does the I/O, and Open MPI's default tears atomic writes without Sheaf too.
            with Launch(store, [*CLIENT, name_in(store, "f"), turn], 4, OMPI_MCA_io="^ompio") as job:
                pauses += pause_ranks(job, dice)
            if job.process.returncode:
                return [f"job {turn} ended with {job.process.returncode}: {job.err()[:3000]}"]
            require(pauses or turn < FEWEST_JOBS, "no rank was ever paused")
            if harm.done() and turn >= FEWEST_JOBS and pauses >= FEWEST_PAUSES:
                harm.result()
                return []


problems = on_every_store(problems_of)
verdict(not problems, problems or "every job passed its checks")
