#!/usr/bin/python3
"""Rows 22 and 84: every call ends. A stuck storage target holds a file that a partial save inherits from, or one that an open through
MPI-IO writes, or a stripe of every new file. Each save must succeed or be refused while the target is stuck. In the control it holds
one new file of a whole save. Each save that waits must succeed once the target wakes."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from trap import ALWAYS, HERE, OK, Folder, Hung, Job, MiB, Trap, layout, require, saves, verdict, whole

sys.path.insert(0, str(HERE.parent / "stored"))
from steps import Steps

# A save of few tasks gives a file up after 10 s.
PATIENCE, SIZE = int(os.environ.get("PATIENCE", "25")), 4 * MiB
load = whole(SIZE)


def waits(pieces, stuck, span, patience=PATIENCE):
    folder = Folder()
    saves(folder, load, "f", 1)
    trap = Trap(folder).on(stuck, "hold", span=span)
    with Job(folder, 2, **trap.env) as job:
        job.call("load", pieces)
        job.call("fill", 2)
        job.start("write", "f", 2)
        trap.wait(100)
        job.patience = patience
        try:
            job.finish()
        except Hung:
            trap.go()
            job.patience = 100
            require(job.finish().status == OK, f"{stuck}: the save fails after the target has woken")
            return True
    return False


def waits_through_mpi_io():
    folder = Folder()
    trap = Trap(folder).on("write f.sheaf/.work/drafts/*/group-*", "hold")
    steps = ["open a world new sheaf:f", f"write_all a 0+ {SIZE} a", "close a"]
    with Steps(folder, steps, preload=[trap.env["LD_PRELOAD"]], **trap.env) as job:
        trap.wait(100)
        if job.ends(PATIENCE):
            return False
        trap.go()
        require(not job.finish().failures(), "the MPI job fails after the target has woken")
    return True


NEW_FILES = "write f.sheaf/.work/save-*/*-*-*-[0-9]"
with ThreadPoolExecutor(4) as pool:
    control = pool.submit(waits, load, NEW_FILES, 1, 100)
    cases = {
        "partial": pool.submit(waits, layout([[(0, 100)], []], SIZE), "read f.sheaf/*/*-1-1-0", ALWAYS),
        "MPI-IO": pool.submit(waits_through_mpi_io),
        "striped": pool.submit(waits, load, NEW_FILES, ALWAYS),
    }
require(not control.result(), "the control failed")
blocked = [case for case, has_waited in cases.items() if has_waited.result()]
verdict(not blocked, f"the saves that still waited after {PATIENCE} s: {blocked}")
