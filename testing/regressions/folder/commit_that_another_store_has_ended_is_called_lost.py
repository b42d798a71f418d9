#!/usr/bin/python3
"""Promise 6: a failed attempt never becomes visible. A save of `run/f` has committed, and is paused. A job of the store DIR/run commits
over it, and then the first one's coordinator dies. Its other rank must learn of the success, and the next job of its store must clear that
record away."""
import os

from trap import OK, Folder, Job, MiB, Trap, name, require, restart, saves, verdict, whole

load, outer = whole(2 * MiB), Folder()
saves(outer, load, "run/f", 1)
trap = Trap(outer).on("rename * -> run/f.sheaf/2", "holdafter")
with Job(outer, 2, wrap=trap.only(0)) as job:
    job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
    trap.wait()
    saves(Folder(outer.dir / "run"), load, "f", 3, 4)
    job.ranks[0].kill()
    told = job.finish(without=[0])
require(restart(outer, load, "run/f").number == 4, "the restart failed")
left = sorted(os.listdir(outer.dir / "run/f.sheaf"))
verdict(told.status == OK and left == ["3", "4"], f"the survivor got {name(told.status)}, and run/f.sheaf holds {left}")
