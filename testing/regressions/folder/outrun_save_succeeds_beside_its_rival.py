#!/usr/bin/python3
"""Promise 2: a failed attempt does not stay in sight. A save of 2 is slow at its commit, and 3 comes first by a way that takes no turn, here a `mv`.
The save must fail and leave no checkpoint, and its job must be able to go on. If 3 comes only after the commit, the save must succeed."""
from trap import *

LOAD = whole(MiB)


def outcome(action):
    folder, other = Folder(), Folder()
    saves(folder, LOAD, "f", 1)
    saves(other, LOAD, "f", 1, 3)
    trap = Trap(folder).on("rename * -> f.sheaf/2", action)
    with Job(folder, 2, **trap.env) as job:
        job.call("load", LOAD), job.call("fill", 2), job.start("write", "f", 2)
        trap.wait()
        changed = (folder.dir / "f.sheaf").stat().st_ctime_ns
        require(eventually(lambda: other.dir.touch() or other.dir.stat().st_mtime_ns > changed, 30), "the clock stands still")
        (other.dir / "f.sheaf/3").rename(folder.dir / "f.sheaf/3")
        trap.go()
        status, left = job.finish().status, kept(folder, "f")
        return name(status), left, name(job.save(LOAD, "f", 4).status)


before, after = outcome("hold"), outcome("holdafter")
verdict((before, after) == ((name(CONFLICT), [1, 3], "OK"), ("OK", [1, 2, 3], "OK")), f"if 3 comes first: {before}, and if it comes second: {after}")
