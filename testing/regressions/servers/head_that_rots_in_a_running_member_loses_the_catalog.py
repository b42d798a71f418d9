#!/usr/bin/python3
"""Promises 7 and 8: one of three catalog members stops no call.
While the cluster runs, the version of the catalog's head rots in one etcd member. The process that would replace that member
is paused meanwhile. Saves and exports must succeed, both before the member is replaced and after."""

import os
import re
import signal
import sys
import time
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import NAMES, OK, SCRATCH, Cluster, Job, MiB, deal, eventually, image, layout, read_or_empty, require, verdict

LOAD = layout(deal(MiB, 8192, 4), MiB)
# The key, the revision that created it, and the tag of the one that last changed it.
BEFORE_VERSION = re.compile(rb"items/head\x10[\x80-\xff]*[\x00-\x7f]\x18")


def stat_of(task):
    return read_or_empty(task / "stat").rpartition(")")[2].split()


@contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        tasks = Path(f"/proc/{pid}/task")
        require(eventually(lambda: all(stat_of(it)[:1] in ([], ["T"], ["Z"]) for it in tasks.iterdir()), 60), "a process does not stop")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def rot():
    # A running etcd could use a page for something else between the search and the write.
    with paused(member["pid"]), open(cluster.dir / member["dir"] / "etcd/member/snap/db", "r+b", buffering=0) as database:
        stored = database.read()
        for found in BEFORE_VERSION.finditer(stored):
            os.pwrite(database.fileno(), bytes([stored[found.end()] & 0x80 | 1]), found.end())


def rots_until_replaced():
    if eventually(lambda: "so it is replaced" in read_or_empty(cluster.dir / "log/catalog-2.log"), 5):
        return True
    with paused(supervisor):
        if stat_of(etcd)[:1] not in ([], ["Z"]):
            rot()
    return False


def save(number):
    with Job(cluster) as job:
        outcome = job.save(LOAD, "field", number) if job.joined.status == OK else job.joined
        if outcome.status != OK:
            verdict(False, f"save {number} gives {NAMES[outcome.status]}. {outcome.error}")
        job.leave()


def export(number):
    """Each command asks a member that it chooses at random."""
    done = cluster.sheaf("export", "field", SCRATCH / "out")
    if done.returncode != 0 or (SCRATCH / "out").read_bytes() != image(MiB, number):
        verdict(False, f"an export does not give checkpoint {number}. {done.stderr}")


with Cluster(4, 0, "etcd") as cluster:
    save(1)
    require(eventually(lambda: all(it["pid"] for it in cluster.role("catalog")), 60), "a member is not up")
    member = cluster.role("catalog")[-1]
    etcd = Path(f"/proc/{member['pid']}")
    supervisor = int(stat_of(etcd)[1])
    with paused(supervisor):
        for number in 1, 2, 3:
            # This only gives the bug its chance: etcd keeps a new head in memory for a moment.
            time.sleep(1)
            rot()
            for _ in range(3):
                export(number)
            save(number + 1)
    require(eventually(rots_until_replaced, 60), "the member has not rotted")
    save(5)
    export(5)
    verdict(True, "all saves and exports succeeded")
