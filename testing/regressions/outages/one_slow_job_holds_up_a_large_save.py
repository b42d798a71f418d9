#!/usr/bin/python3
"""Promise 7: one job's trouble does not hold up another's call.
One job makes a large save with a node whose link has dropped to 10 Mbit/s. Another, on healthy nodes, saves 128 MiB.
The control is the same, with that node stopped altogether."""
from by_hand import *

# The large buffer is never filled, so it takes no memory, and its job is killed long before it has written much.
LARGE, PATIENCE = 8192 * MiB, 60
large = layout([[], [(0, LARGE)]], LARGE)
medium = layout(deal(128 * MiB, 65536, 2), 128 * MiB)
slow_link = ["env", f"LD_PRELOAD={shim(HERE / 'slow_link.c')}", "LINK_RATE=1250000"]


def save_beside(stops):
    with ClusterByHand(servers=6, aggregators=1) as cluster, Job(cluster, ranks=2, nodes=2) as healthy, \
            Job(cluster, ranks=2, nodes=2, wrap=lambda rank: slow_link if rank else []) as sick:
        alone = max(healthy.save(medium, "medium", number).seconds for number in (1, 2))
        sick.call("load", large)
        sick.start("write", "large", 1)
        time.sleep(4)
        require(not select.select([sick.pipe], [], [], 0)[0], "the slow save has ended already")
        if stops:
            sick.ranks[1].send_signal(signal.SIGSTOP)
        healthy.start("write", "medium", 3)
        outcome = outcome_within(healthy, PATIENCE)
        require(outcome is None or outcome.status == OK, f"the healthy save failed: {outcome}")
        return alone, outcome.seconds if outcome else PATIENCE


alone, beside_stopped = save_beside(stops=True)
limit = 15 + 3 * alone
require(beside_stopped < limit < PATIENCE, f"the control took {beside_stopped} s, and {alone} s alone")
_, beside_slow = save_beside(stops=False)
verdict(beside_slow < limit, f"a save of 128 MiB takes {alone} s alone, {beside_stopped} s beside a stopped job, and {beside_slow} s beside a slow one")
