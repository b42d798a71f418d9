#!/usr/bin/python3
"""Row 135: a save that needs a dead job's room waits for it, and is not refused. A job is killed just before its commit.
The next save finds the folder full, and one look at the dead job gives EIO while it waits. Needs root, for a tmpfs."""

import errno

from trap import OK, Folder, MiB, Trap, killed_save, mounted, name, save, saves, verdict, whole

SIZE = 16 * MiB
# The first few looks are a sweep's. The wait has thirty.
FAILING_LOOK = 8
load = whole(SIZE)

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 7 // 2}", "tmpfs") as place:
    folder = Folder(place)
    saves(folder, load, "f", 1, 2)
    killed_save(folder, load, "f", 3, "create f.sheaf/.work/save-*/description")
    [dead] = place.glob("f.sheaf/.work/save-*")
    trap = Trap(folder).on(f"opendir .sheaf/runs/{dead.name.split('-')[1]}", "fail", errno.EIO, FAILING_LOOK)
    saved = save(folder, load, "f", 4, **trap.env)
    verdict(saved.status == OK, f"the next job's save gives {name(saved.status)}")
