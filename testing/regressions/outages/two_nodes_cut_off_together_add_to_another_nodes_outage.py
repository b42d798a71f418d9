#!/usr/bin/python3
"""Promise 24: a rank that is paused or cut off for less than 20 s only delays its job, and each node has its own 20 s. One of a job's
three nodes is paused for 14 s. Then the other two, which share a rack, are cut off from all else for 14 s, but still reach each other.
The root takes its neighbour's answers for proof that it is not cut off, counts both outages against the first node, and the job is lost.
With CONTROL=1 the two are cut off from each other too, which is the worse fault, and the save succeeds. All runs in a network namespace
of its own, where a node's packets are known by its group."""

import shutil
import signal
import sys
import time
import os
import re

from by_hand import Cluster, Job, MiB, OK, SCRATCH, deal, layout, named, require, require_root, run, send, verdict

require_root("give each node a group of its own")
if "IN_NAMESPACE" not in os.environ:
    shutil.rmtree(SCRATCH)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, __file__], os.environ | {"IN_NAMESPACE": "1"})

OUTAGE, RACK, ELSEWHERE = 14, 5000, 5001
run("ip", "link", "set", "lo", "up")
load = layout(deal(MiB, 8192, 3), MiB)


def ports_of(*ranks):
    lines = [line for line in run("ss", "-Hltnp").splitlines() if any(f"pid={rank.pid}," in line for rank in ranks)]
    return "{ " + ", ".join(re.search(r":(\d+) ", line)[1] for line in lines) + " }"


def in_its_rack(rank):
    return ["setpriv", "--regid", ELSEWHERE if rank == 2 else RACK, "--clear-groups"]


with Cluster(6, 0) as cluster, Job(cluster, ranks=3, nodes=3, wrap=in_its_rack) as job:
    require(job.save(load, "model", 1).status == OK, "the first save failed")
    job.call("fill", 2)
    inside, outside = ports_of(*job.ranks[:2]), ports_of(job.ranks[2])
    within = "drop" if os.environ.get("CONTROL") else "accept"
    rules = [
        f"tcp dport {outside} drop",
        f"tcp sport {outside} drop",
        f"meta skgid {ELSEWHERE} tcp dport {inside} drop",
        f"tcp dport {inside} {within}",
        f"tcp sport {inside} {within}",
        f"meta skgid {RACK} drop",
    ]
    run("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")

    began = time.time()
    send(job.ranks[2].pid, signal.SIGSTOP)
    job.start("write", "model", 2)
    time.sleep(OUTAGE)
    run("nft", "; ".join(f"add rule inet cut out {rule}" for rule in rules))
    send(job.ranks[2].pid, signal.SIGCONT)
    time.sleep(OUTAGE)
    run("nft", "delete table inet cut")
    require(time.time() - began < 2 * OUTAGE + 4, "the outages lasted too long")
    found = job.finish()

verdict(
    found.status == OK,
    f"after one node's pause of {OUTAGE} s and a cut of the two others for {OUTAGE} s, the save gives {named(found.status)}. {found.error}",
)
