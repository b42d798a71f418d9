#!/usr/bin/python3
"""A checkpoint is read back before it is the only one. A file keeps one checkpoint, and its disk spoils the writes of the second save.
A whole checkpoint must be left, and the next save must succeed once the disk is sound. CONTROL=1 has a sound disk throughout."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import NAMES, OK, SCRATCH, UNAVAILABLE, Folder, Job, MiB, deal, layout, may_not_fire, require, shim, verdict

BAD_DISK = str(shim(Path(__file__).resolve().parents[1] / "servers/one_bad_block.c"))
SPOIL = SCRATCH / "spoil"
wrong = []
if os.environ.get("CONTROL"):
    may_not_fire("one_bad_block.c")
# Rank 0's node reads the smaller by itself, and all nodes share the larger.
for form, size in ("segments", 8 * MiB), ("segments", 96 * MiB), ("flat", 8 * MiB), ("flat", 96 * MiB):
    load = layout(deal(size, MiB, 4), size)
    with Job(Folder(SHEAF_KEEP="1", SHEAF_FORMAT=form), LD_PRELOAD=BAD_DISK, SHIM_SPOIL=str(SPOIL)) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        if not os.environ.get("CONTROL"):
            SPOIL.touch()
        saved = job.save(load, "f", 2)
        SPOIL.unlink(missing_ok=True)
        read = job.read(load, "f")
        if (saved.status, read.status, read.number, read.wrong) not in [(OK, OK, 2, 0), (UNAVAILABLE, OK, 1, 0)]:
            wrong.append(f"{form}, {size // MiB} MiB: the save gave {NAMES[saved.status]}, and the newest reads as {NAMES[read.status]}")
        elif (again := job.save(load, "f", 3)).status != OK:
            wrong.append(f"{form}, {size // MiB} MiB: the next save gave {again}")
verdict(not wrong, "; ".join(wrong) or "a whole checkpoint was left each time")
