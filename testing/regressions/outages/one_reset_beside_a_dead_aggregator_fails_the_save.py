#!/usr/bin/python3
"""Promises 19 and 24: a dead aggregator fails no call, and a connection that is reset only delays one.
One aggregator of two is dead. A job on a slow link has been saving through the other for 32 s, when that one's connections to the job are reset once.
The controls are `alive` (no aggregator is dead) and `calm` (no reset)."""
from by_hand import *

require_root("reset connections")
# The buffer is never filled, so it takes no memory, and the job is killed long before it has written much.
SIZE = 8192 * MiB
slow_link = ["env", f"LD_PRELOAD={shim(HERE / 'slow_link.c')}", "LINK_RATE=1000000"]


def connections(pid):
    lines = run("ss", "-Htnp", "state", "established").splitlines()
    return {tuple(line.split()[2:4]) for line in lines if f"pid={pid}," in line}


with ClusterByHand(servers=6, aggregators=2) as cluster, Job(cluster, 2, 2, wrap=lambda rank: slow_link if rank else []) as job:
    live, other = cluster.role("aggregator")
    if "alive" not in sys.argv:
        cluster.kill("aggregator", other["id"])
    job.call("load", layout([[], [(0, SIZE)]], SIZE))
    job.start("write", "f", 1)
    time.sleep(32)
    require(not select.select([job.pipe], [], [], 0)[0], "the save has ended already")
    if "calm" not in sys.argv:
        links = {(near, far) for near, far in connections(live["pid"]) if (far, near) in connections(job.ranks[1].pid)}
        require(links, "the aggregator has no connection to the rank")
        for near, far in links:
            run("ss", "-K", "src", near, "dst", far)
    saved = outcome_within(job, 15)
    verdict(not saved, f"the save gave {named(saved.status)} after {saved.seconds} s: {saved.error}" if saved else "the save goes on")
