#!/usr/bin/python3
"""Promises 4 and 22: every rank gets the same status from a join. One node's folder fails for a few seconds, and then works. That node must not give up
alone, or the other waits for SHEAF_LATENESS and calls it lost. EIO is the control."""
import threading
from concurrent.futures import ThreadPoolExecutor

from trap import *

client(KIT / "rank.c"), shim(HERE / "trap.c")
# Rank 1's error, the calls that get it, from when and for how long, and how late rank 0 is.
CASES = [("EIO", "*", 3, 9, 14), ("ENOENT", "*", 0, 2, 0), ("EACCES", "*", 3, 9, 14), ("ENOSPC", "@(create|mkdir|link|write) *", 3, 9, 14)]
# For so many seconds a node waits for its folder.
OUTLASTED = 10


def split(case, tries=5):
    error, glob, begins, lasts, lateness = case
    folder = Folder(SHEAF_LATENESS="30")
    trap = Trap(folder)
    has_begun, lengths = threading.Event(), []

    def fault():
        time.sleep(begins)
        began = time.monotonic()
        trap.on(glob, "fail", getattr(errno, error), span=ALWAYS)
        has_begun.set()
        time.sleep(lasts)
        (trap.dir / "rules").write_text("")
        lengths.append(time.monotonic() - began)

    faulting = threading.Thread(target=fault)
    faulting.start()
    if not begins:
        has_begun.wait()
    wrap = lambda rank: trap.only(1)(rank) or ["sh", "-c", f'sleep {lateness}; exec "$@"', "-"]
    with Job(folder, 2, wrap=wrap) as job:
        statuses = [name(job.answers[it]["status"]) for it in range(2)]
    faulting.join()
    # On a busy machine this script may wake late. Then the fault was not the short one that the case is about.
    if lengths[0] >= OUTLASTED:
        require(tries > 1, f"{error} lasted {lengths[0]:.1f} s, and not {lasts}")
        return split(case, tries - 1)
    return len(set(statuses)) > 1 and f"{error} for {lasts} s: {statuses}"


control, *others = ThreadPoolExecutor().map(split, CASES)
require(not control, "the control failed")
verdict(not any(others), "; ".join(filter(None, others)) or "each join had one outcome")
