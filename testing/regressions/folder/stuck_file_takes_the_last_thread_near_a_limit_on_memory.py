#!/usr/bin/python3
"""Promises 22 and 84: in `segments`, a stuck storage target does not hang a save. A rank is within 16 MiB of its `ulimit -d`, and a file
of its save sticks in its sync. The save must end, if only with NO_MEMORY. The control is the save before, in which nothing sticks."""

import re
import resource
from pathlib import Path

from trap import NO_MEMORY, OK, Folder, Hung, Job, MiB, Trap, name, require, verdict, whole

SPARE, PATIENCE = 16 * MiB, 30
folder, load = Folder(), whole(4096, 1)
trap = Trap(folder)

with Job(folder, 1, 1, **trap.env) as job:
    mapped = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{job.ranks[0].pid}/status").read_text())[1]) << 10
    job.call("rlimit", 0, resource.RLIMIT_DATA, mapped + SPARE)
    require((control := job.save(load, "f", 1)).status == OK, f"the control went wrong: {control}")
    trap.on("fsync f.sheaf/.work/save-*/*-2-+([0-9])-0", "hold")
    job.start("write", "f", 2)
    trap.wait(120)
    job.patience = PATIENCE
    try:
        saved = job.finish()
    except Hung:
        require(job.ranks[0].poll() is None, "the rank has died")
        verdict(False, f"with a stuck file, the save has not ended after {PATIENCE} s")
verdict(saved.status in (OK, NO_MEMORY), f"with a stuck file, the save gives {name(saved.status)}")
