#!/usr/bin/python3
"""Row 135: a save needs room only for the new checkpoint beside the kept ones. The folder has room for an image and three quarters.
A flat save declares every second float, and one of its writes fails once. Its image is then moved to a new file part by part, and the save
must succeed. With CONTROL=1 the same number of bytes is declared in pieces of 64."""
import errno
import os

from trap import Folder, Job, MiB, Model, NAMES, OK, Trap, deal, layout, mounted, require, verdict

SIZE, RANKS = 22 * MiB, 4
lists = deal(SIZE, 64 if os.environ.get("CONTROL") else 4, 2 * RANKS)[::2]
load = layout(lists, SIZE)

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 7 // 4}", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat")
    trap = Trap(folder).on("write */unsealed.*", "fail", errno.EIO)
    with Job(folder, RANKS, 2, wrap=trap.only(2, 3)) as job:
        save = job.save(load, "f", 1)
        require(trap.hits(), "no write met the fault")
        if save.status != OK:
            verdict(False, f"the save gives {NAMES[save.status]} after {save.seconds} s")
        read = job.read(layout(deal(SIZE, MiB, RANKS), SIZE), "f", expected=Model().after(lists, SIZE, 1))
        verdict(read.status == OK and not read.wrong, f"the save succeeds, and a read gives {NAMES[read.status]}, {read.wrong} bytes wrong")
