#!/usr/bin/python3
"""Promise 24. A save of the flat `run/f` is slow, before it has the turn or in it. A job that only reads `f` through the store DIR/run sees
no run of that name, and finds the ordinary file missing. It must leave the save alone."""
from trap import OK, Folder, Job, MiB, Trap, name, require, restart, saves, verdict, whole

load, found = whole(MiB), {}
for step in "rename * -> */turn", "rename * -> run/f.sheaf/2":
    outer = Folder(SHEAF_FORMAT="flat")
    saves(outer, load, "run/f", 1)
    trap = Trap(outer).on(step, "hold")
    with Job(outer, 2, **trap.env) as job:
        job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
        trap.wait()
        (outer.dir / "run/f").unlink()
        require(restart(Folder(outer.dir / "run"), load, "f").status == OK, "the restart failed")
        trap.go()
        found[step] = name(job.finish().status)
verdict(set(found.values()) == {"OK"}, f"the slow save gave {found}")
