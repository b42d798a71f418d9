#!/usr/bin/python3
"""Promises 4 and 22: every rank gets the same status from a join. One node's folder fails for a few seconds, and then works. That node must not give up
alone, or the other waits for SHEAF_LATENESS and calls it lost. EIO is the control."""
import threading
from concurrent.futures import ThreadPoolExecutor

from trap import *

client(KIT / "rank.c"), shim(HERE / "trap.c")
# Rank 1's error, the calls that get it, from when and for how long, and how late rank 0 is.
CASES = [("EIO", "*", 3, 9, 14), ("ENOENT", "*", 0, 2, 0), ("EACCES", "*", 3, 9, 14), ("ENOSPC", "@(create|mkdir|link|write) *", 3, 9, 14)]


def split(case):
    error, glob, begins, lasts, lateness = case
    folder = Folder(SHEAF_LATENESS="30")
    trap = Trap(folder)
    begin = lambda: trap.on(glob, "fail", getattr(errno, error), span=ALWAYS)
    threading.Timer(begins, begin).start() if begins else begin()
    threading.Timer(begins + lasts, (trap.dir / "rules").write_text, [""]).start()
    wrap = lambda rank: trap.only(1)(rank) or ["sh", "-c", f'sleep {lateness}; exec "$@"', "-"]
    with Job(folder, 2, wrap=wrap) as job:
        statuses = [name(job.answers[it]["status"]) for it in range(2)]
    return len(set(statuses)) > 1 and f"{error} for {lasts} s: {statuses}"


control, *others = ThreadPoolExecutor().map(split, CASES)
require(not control, "the control failed")
verdict(not any(others), "; ".join(filter(None, others)) or "each join had one outcome")
