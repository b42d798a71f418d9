#!/usr/bin/python3
"""Rows 1 and 41. A file keeps one checkpoint, in a folder with room for two. The disk takes and syncs new files, and gives EIO when they
are read. One save is made, and the job is killed before the next commits. The first checkpoint must still be there.
With CONTROL=1 the folder has room for three. Needs root, for a tmpfs."""

import errno
import os
from contextlib import suppress

from trap import ALWAYS, OK, Folder, Hung, Job, MiB, Trap, kept, mounted, name, require, restart, verdict, whole

SIZE = 8 * MiB
ROOM = SIZE * (4 if os.environ.get("CONTROL") else 3) - 3 * MiB
load = whole(SIZE)

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as place:
    folder = Folder(place, SHEAF_KEEP="1")
    trap = Trap(folder)
    with Job(folder, 1, 1, **trap.env) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        trap.on("read f.sheaf/@(.work/save-*-2.*|2)/*-*", "fail", errno.EIO, span=ALWAYS)
        second = job.save(load, "f", 2)
        trap.on("create f.sheaf/.work/save-*/description", "kill")
        with suppress(Hung):
            job.save(load, "f", 3)
    first = restart(folder, load, "f", 1, **trap.env)
    verdict(
        (first.status, first.wrong) == (OK, 0),
        f"the unreadable save gave {name(second.status)}, the folder keeps {kept(folder, 'f')}, "
        f"and the last readable checkpoint gives {name(first.status)}",
    )
