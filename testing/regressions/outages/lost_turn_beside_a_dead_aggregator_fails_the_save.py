#!/usr/bin/python3
"""Promise 19: when an aggregator dies, the call succeeds.
One aggregator of two is dead. Six jobs on slow links make large saves through the other, and a seventh saves 64 KiB every second,
which takes their turns. The controls are `quiet` (no seventh job) and `alive` (two live aggregators, and twelve turns)."""
from contextlib import ExitStack

from by_hand import *

# The large buffers are never filled, so they take no memory, and the jobs are killed long before they have written much.
LARGE = 8192 * MiB
large = layout([[], [(0, LARGE)]], LARGE)
small = layout(deal(65536, 4096, 2), 65536)
slow_link = ["env", f"LD_PRELOAD={shim(HERE / 'slow_link.c')}", "LINK_RATE=2500000"]

with ClusterByHand(servers=6, aggregators=2) as cluster, ExitStack() as jobs:
    healthy = jobs.enter_context(Job(cluster, ranks=2, nodes=2))
    slow = [jobs.enter_context(Job(cluster, ranks=2, nodes=2, wrap=lambda rank: slow_link if rank else [])) for _ in range(6)]
    if "alive" not in sys.argv:
        cluster.kill("aggregator", cluster.role("aggregator")[-1]["id"])
    for number, job in enumerate(slow):
        job.call("load", large)
        job.start("write", f"large{number}", 1)
    healthy.call("load", small)
    deadline, number, ended = time.time() + 50, 0, []
    while time.time() < deadline and not ended:
        if "quiet" not in sys.argv and not (number and outcome_within(healthy, 0.1) is None):
            number += 1
            healthy.start("write", "small", number)
        time.sleep(1)
        ended = [job.finish() for job in slow if select.select([job.pipe], [], [], 0)[0]]
    require(all(outcome.status != OK for outcome in ended), "a slow save has ended already")
    verdict(not ended, f"beside {number} small saves, {len(ended)} of 6 slow ones have failed: {ended[:1]}")
