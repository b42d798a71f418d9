#!/usr/bin/python3
"""Promises 1 and 9. A job is paused just after it has committed 3, with no rival. Through a container, its user goes back to 1, and a new job
saves 2 and 3. When the first job resumes, it must not remove the new job's 3, which all of that job's ranks have seen succeed."""
from bound import *

LOAD = whole(SIZE)
with mounted("-t", "tmpfs", "tmpfs") as place:
    outer, inner = Folder(place), Folder()
    wrap = in_container(place, inner, hides_outer=globals().get("HIDES", "CONTROL" not in os.environ))
    saves(outer, LOAD, "run/f", 1)
    trap = Trap(outer).on("rename * -> run/f.sheaf/3", "holdafter")
    with Job(outer, 2, **trap.env) as job:
        job.call("load", LOAD), job.call("fill", 33), job.start("write", "run/f", 3)
        trap.wait()
        run(*wrap(0)[:-1], wrap(0)[-1] + ' "$@"', RELEASE / "sheaf", "rm", "f", "--after", 1, **inner.env)
        saves(inner, LOAD, "f", 2, 3, wrap=wrap)
        trap.go()
        paused = job.finish()
        job.leave()
    read, left = restart(outer, LOAD, "run/f"), kept(outer, "run/f")
verdict((read.status, read.number, read.wrong) == (OK, 3, 0),
        f"the paused save gave {name(paused.status)}, {left} are kept, and a restart reads {read.number} with {read.wrong} wrong bytes")
