#!/usr/bin/python3
"""Promise 6, in one store. Checkpoint 2 is moved in just before a save of 3 commits. Its coordinator dies as it would take 3 back.
If the other rank is told that the save has failed, 3 must not be read."""
from trap import *

LOAD, folder, other = whole(MiB), Folder(), Folder()
saves(folder, LOAD, "f", 1)
saves(other, LOAD, "f", 2)
trap = Trap(folder).on("rename * -> f.sheaf/3", "hold").on("rename f.sheaf/3 -> *", "kill")
with Job(folder, 2, **trap.env) as job:
    job.call("load", LOAD), job.call("fill", 3), job.start("write", "f", 3)
    trap.wait()
    (other.dir / "f.sheaf/2").rename(folder.dir / "f.sheaf/2")
    trap.go()
    told = job.finish(without=[0]).status
read = restart(folder, LOAD, "f")
# Only a build that takes a commit back makes this call.
may_not_fire("rename f.sheaf/3 -> *")
verdict(told == OK or read.number != 3, f"rank 1 got {name(told)}, and a restart reads checkpoint {read.number}")
