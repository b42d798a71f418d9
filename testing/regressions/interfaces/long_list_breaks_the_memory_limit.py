#!/usr/bin/python3
"""Promise 6: the library takes at most 128 MB a node, 4 MB a rank and 32 bytes a piece, and an aggregator in the job 256 MB more.
Four ranks of one node save 65,536 arrays with 16 MiB of attributes, which is just within the limits. The control has 400 arrays."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, client, require, run, verdict

RANKS = 4
program = client(Path(__file__).with_name("long_list.c"))


def taken_and_limit(arrays):
    """In MB. What a list takes is private to each rank, so their peaks add up."""
    store = SCRATCH / str(arrays)
    store.mkdir()
    printed = run(RELEASE / "sheaf", "run", "-n", RANKS, "--nodes", 1, "--", program, arrays, SHEAF_STORE=str(store), SHEAF_INTERFACE="lo")
    growths = [int(line) for line in printed.split()]
    require(len(growths) == RANKS, f"the ranks printed {printed}")
    return sum(growths) * 1024 // 10**6, 128 + 256 + RANKS * (4 + 32 * arrays // 10**6)


taken, limit = taken_and_limit(400)
require(taken <= limit, f"the control took {taken} MB")
taken, limit = taken_and_limit(65_536)
verdict(taken <= limit, f"the node took {taken} MB, and the limit is {limit}")
