#!/usr/bin/python3
"""Row 135, and docs/folder.md: a flat save that has met a fault needs a sixty-fourth of its checkpoint and a few MiB more.
The folder has half as much again. The save declares the first 256 bytes of each row of 4,096, and one of its writes fails once.
It must succeed. With CONTROL=1 it declares whole rows, which take the same room."""
import errno
import os

from trap import Folder, Job, MiB, NAMES, OK, Trap, deal, layout, mounted, verdict

SIZE, ROW, RANKS = 64 * MiB, 4096, 4
PIECE = ROW if os.environ.get("CONTROL") else 256
load = layout(deal(SIZE, PIECE, RANKS * ROW // PIECE)[::ROW // PIECE], SIZE)

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 3 // 2}", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat")
    trap = Trap(folder).on("write */unsealed.*", "fail", errno.EIO)
    with Job(folder, RANKS, 2, **trap.env) as job:
        save = job.save(load, "f", 1)
        verdict(save.status == OK, f"the save gives {NAMES[save.status]} after {save.seconds} s. {save.error}")
