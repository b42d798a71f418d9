#!/usr/bin/python3
"""Row 115: `sheaf_leave` ends within seconds. One read of a restart never returns on the second node. The first node does that task
instead, and the restart and the next save succeed. Then all ranks must be able to leave. With CONTROL=1 no read sticks."""
import os

from trap import Folder, Job, MiB, OK, Trap, may_not_fire, require, saves, verdict, whole

load, folder = whole(32 * MiB), Folder()
saves(folder, load, "f", 1)
trap = Trap(folder)
if os.environ.get("CONTROL") == "1":
    may_not_fire("trap.c")
else:
    trap.on("read f.sheaf/1/*-*", "hold")
with Job(folder, 2, patience=60, wrap=trap.only(1)) as job:
    read, saved = job.read(load, "f"), job.save(load, "f", 2)
    require((read.status, read.wrong, saved.status) == (OK, 0, OK), f"{read}, {saved}")
    job.leave()
    exits = [rank.poll() for rank in job.ranks]
verdict(exits == [0, 0], f"the restart took {read.seconds} s, and the ranks' exit statuses are {exits} after up to 30 s in sheaf_leave")
