#!/usr/bin/python3
"""Promises 13 and 24. A save is paused just before the rename that commits it. A rival takes its turn, and dies before its own rename.
Nobody has committed, so the first save must only be delayed."""
from trap import *

folder, load = Folder(), whole(MiB, 1)
pause = Trap(folder).on("rename* -> f.sheaf/1", "hold")
with Job(folder, 1, 1, **pause.env) as job:
    job.call("load", load)
    job.call("fill", 1)
    job.start("write", "f", 1)
    pause.wait()
    killed_save(folder, load, "f", 2, "rename* -> f.sheaf/2")
    pause.go()
    saved = job.finish()
require(2 not in kept(folder, "f"), "the rival has committed")
verdict(saved.status == OK, f"the paused save got {name(saved.status)}: {saved.error}")
