#!/usr/bin/python3
"""Row 135: a save that needs a dead job's room waits for it, and is not refused. A job is killed just before its commit.
The next save finds the folder full, and three listings give EIO while it makes room. With CONTROL=1 none does. Needs root, for a tmpfs."""

import errno
import os

from trap import OK, Folder, MiB, Trap, killed_save, mounted, name, save, saves, verdict, whole

SIZE = 16 * MiB
# One is enough, but those of failed tasks may come first.
ERRORS = 0 if os.environ.get("CONTROL") else 3
load = whole(SIZE)

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 7 // 2}", "tmpfs") as place:
    folder = Folder(place)
    saves(folder, load, "f", 1, 2)
    killed_save(folder, load, "f", 3, "create f.sheaf/.work/save-*/description")
    [dead] = place.glob("f.sheaf/.work/save-*")
    own_directory = f"f.sheaf/.work/save-!({dead.name.removeprefix('save-')}|*/*)"
    trap = Trap(folder).on(f"opendir {own_directory}", "fail", errno.EIO, span=ERRORS)
    saved = save(folder, load, "f", 4, **trap.env)
    verdict(saved.status == OK, f"the next job's save gives {name(saved.status)}")
