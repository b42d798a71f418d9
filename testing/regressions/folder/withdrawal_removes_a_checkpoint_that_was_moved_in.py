#!/usr/bin/python3
"""Promise 41, in one store. A job is paused just after it has committed 3 over 1. Its user sets its checkpoints aside, and moves in 2 and 3 of another run.
When the job resumes, it must not remove that 3."""
from trap import *

LOAD, folder, other = whole(MiB), Folder(), Folder()
saves(folder, LOAD, "f", 1)
saves(other, LOAD, "f", 2, 3)
trap = Trap(folder).on("rename * -> f.sheaf/3", "holdafter")
with Job(folder, 2, **trap.env) as job:
    job.call("load", LOAD), job.call("fill", 33), job.start("write", "f", 3)
    trap.wait()
    (folder.dir / "f.sheaf").rename(other.dir / "aside")
    (other.dir / "f.sheaf").rename(folder.dir / "f.sheaf")
    trap.go()
    paused = job.finish()
    job.leave()
verdict(kept(folder, "f") == [2, 3], f"the paused save gave {name(paused.status)}, and {kept(folder, 'f')} are kept")
