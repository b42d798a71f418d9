#!/usr/bin/python3
"""Promise 84: in `segments`, a stuck storage target neither fails nor hangs a save, however many follow.

Under `ulimit -v` all calls to the file system share a few threads, of which another starts only while there is ample room.
Each stuck file keeps some for good. Here the rank has 700 MiB to spare, and one file of each save sticks in its sync.
After a few saves no thread is left, and the save waits for ever, without an error.

CONTROL=1 leaves the limit out."""
import os
from pathlib import Path
import re
import resource

from trap import Folder, Hung, Job, MiB, OK, Trap, name, verdict, whole

SPARE, SAVES, PATIENCE = int(os.environ.get("SPARE_MIB", 700)) * MiB, 8, 60
folder, load = Folder(), whole(64 * MiB, 1)
trap = Trap(folder)

with Job(folder, 1, 1, patience=PATIENCE, **trap.env) as job:
    if os.environ.get("CONTROL") != "1":
        mapped = int(re.search(r"VmSize:\s*(\d+)", Path(f"/proc/{job.ranks[0].pid}/status").read_text())[1]) << 10
        job.call("rlimit", 0, resource.RLIMIT_AS, mapped + 64 * MiB + SPARE)
    for number in range(1, SAVES + 1):
        # The first file of data that this save syncs.
        trap.on(f"fsync f.sheaf/.work/save-*/*-{number}-+([0-9])-0", "hold")
        try:
            saved = job.save(load, "f", number)
        except Hung:
            verdict(False, f"with {len(trap.hits())} stuck files, save {number} has not ended after {PATIENCE} s")
        if saved.status != OK:
            verdict(False, f"save {number} gives {name(saved.status)}: {saved.error}")
verdict(True, f"{SAVES} saves went on beside {len(trap.hits())} stuck files")
