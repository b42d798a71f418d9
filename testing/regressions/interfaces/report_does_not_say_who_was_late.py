#!/usr/bin/python3
"""A save's report says how long it waited for which rank, also for one far down the tree, and which server held it up.
Rank 39 of 40 nodes enters 5 s late. Then server 1 of two, which every group needs, gets a slow disk."""
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import HERE, OK, SCRATCH, ClusterByHand, Job, MiB, deal, layout, require, shim, verdict

RANKS = 40
SIZE = 80 * MiB
whole = layout(deal(SIZE, MiB, RANKS), SIZE)
log = SCRATCH / "log"


def late_in(cluster, field):
    """Who the newest report names in `field`, and the seconds."""
    checkpoints = json.loads(cluster.sheaf("ls", "f", "--json").stdout)["files"][0]["checkpoints"]
    who, waited = checkpoints[-1]["report"].get(field) or (None, {"secs": 0})
    return who, waited["secs"]


with ClusterByHand(2, 1) as cluster, Job(cluster, RANKS, RANKS, log=log, SHEAF_LOG="info") as job:
    job.call("load", whole)
    job.call("fill", 1)
    for rank in job.ranks[:-1]:
        rank.stdin.write(b"write f 1\n")
    time.sleep(5)
    job.ranks[-1].stdin.write(b"write f 1\n")
    require(job.finish().status == OK, "the first save failed")
    rank, for_rank = late_in(cluster, "last_rank")

    cluster.kill("server", 1)
    os.environ["LD_PRELOAD"] = str(shim(HERE / "slow_writes.c"))
    cluster.up()
    del os.environ["LD_PRELOAD"]
    require(job.save(whole, "f", 2).status == OK, "the second save failed")
    server, for_server = late_in(cluster, "late_server")
    table = cluster.sheaf("ls", "f").stdout

is_shown = "rank 39, " in table and "server 1, " in table
is_logged = "last_rank=39 " in log.read_text() and "late_server=1 " in log.read_text()
verdict((rank, server) == (39, 1) and for_rank >= 2 and for_server >= 2 and is_shown and is_logged,
        f"rank {rank} for {for_rank} s, server {server} for {for_server} s; shown: {is_shown}; logged: {is_logged}")
