#!/usr/bin/python3
"""Rows 84 and 135: a stuck storage target hangs no save that inherits nothing from it, and a save that needs a dead job's room
waits for that and is not refused. A job has died in a save of f, so its successor's save finds the folder full. The stuck target holds
only a checkpoint of another file, which neither job uses. With CONTROL=1 it is not stuck."""
import os
import shutil

from trap import ALWAYS, Folder, Hung, Job, MiB, OK, Trap, killed_save, may_not_fire, mounted, name, require, restart, saves, verdict, whole

SIZE = 24 * MiB
STUCK = "read other.sheaf/1/*"
load = whole(SIZE)

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 5 // 2}", "tmpfs") as place:
    folder = Folder(place, SHEAF_KEEP="1")
    saves(folder, whole(MiB), "other", 1)
    saves(folder, load, "f", 1)
    killed_save(folder, load, "f", 2, "create */save-*/description")
    trap = Trap(folder)
    if os.environ.get("CONTROL") != "1":
        trap.on(STUCK, "hold", span=ALWAYS)
    with Job(folder, 2, patience=100, **trap.env) as job:
        try:
            saved = job.save(load, "f", 2)
        except Hung:
            require(trap.hits(), "the save hangs, but not at the stuck target")
            free = shutil.disk_usage(place).free // MiB
            verdict(False, f"a save of {SIZE // MiB} MiB has no outcome after 100 s, with {free} MiB free. It waits for {trap.hits()[0]!r}")
        trap.go()
        job.leave()
    found = restart(folder, load, "f")
# A save need not read any of it.
may_not_fire(STUCK)
verdict((saved.status, found.status, found.number, found.wrong) == (OK, OK, 2, 0),
        f"the save gave {name(saved.status)} in {saved.seconds} s, and a restart {name(found.status)}")
