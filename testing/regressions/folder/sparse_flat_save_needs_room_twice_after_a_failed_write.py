#!/usr/bin/python3
"""docs/folder.md: "A save needs room for the new checkpoint beside those that are kept". The folder has that room and half an image more, and
one write fails once. The image has large holes. In the control the same bytes lie close together."""
from trap import *


def outcome(step):
    load = layout([[(index * step, MiB) for index in range(rank, 40, 4)] for rank in range(4)], 40 * step)
    with mounted("-t", "tmpfs", "-o", f"size={100 * MiB}", "tmpfs") as place:
        folder = Folder(place, SHEAF_FORMAT="flat", SHEAF_KEEP="1")
        trap = Trap(folder)
        with Job(folder, 4, 2, **trap.env) as job:
            require(job.save(load, "f", 1).status == OK, "the first save failed")
            trap.on("write */save-*-0-0", "fail", errno.ENOSPC)
            saved = job.save(load, "f", 2)
            require(trap.hits(), "no write met the fault")
            job.leave()
        return saved.status


require(outcome(MiB) == OK, "the control failed")
status = outcome(256 * MiB)
verdict(status == OK, f"the save of the sparse image gave {name(status)}")
