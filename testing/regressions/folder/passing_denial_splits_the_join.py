#!/usr/bin/python3
"""Promise 22: ranks wait only for a late rank. One node of a job that joins is denied a few calls to the folder, and then no more.
All ranks must get one status. A node that gives up alone leaves the others waiting for SHEAF_LATENESS, and they then call it lost."""
from concurrent.futures import ThreadPoolExecutor

from trap import *

client(KIT / "rank.c"), shim(HERE / "trap.c")
# The rank, the calls, and how many of them are denied.
CASES = [(0, "*", 1), (1, "*", 1), (1, "*", 3), (0, "link * -> .sheaf/jobs/*", 3)]


def split(case):
    rank, glob, span = case
    folder = Folder(SHEAF_LATENESS="60")
    trap = Trap(folder).on(glob, "fail", errno.EACCES, span=span)
    with Job(folder, 2, wrap=trap.only(rank)) as job:
        require(trap.hits(), f"no call was like {glob}")
        statuses = [name(job.answers[it]["status"]) for it in range(2)]
    return len(set(statuses)) > 1 and f"{span} of rank {rank}'s calls like {glob}: {statuses}"


wrong = [it for it in ThreadPoolExecutor().map(split, CASES) if it]
verdict(not wrong, "; ".join(wrong) or "each join had one outcome")
