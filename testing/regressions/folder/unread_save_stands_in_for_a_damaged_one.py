#!/usr/bin/python3
"""Rows 1 and 41. A file keeps one checkpoint. The second save succeeds while its read-back is stuck, so the first stays.
The third is cut short just after its commit. If the second's files give EIO, the first must stay.
If they can be read by then, it must expire."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

from trap import ALWAYS, OK, Folder, Job, MiB, Trap, kept, may_not_fire, require, restart, verdict, whole

SECOND = "read f.sheaf/2/*-*"
# A build that takes the second for whole does not read it.
may_not_fire(SECOND)
load = whole(4 * MiB)


def case(files):
    """Whether the right checkpoints are left, and which those are."""
    folder = Folder(SHEAF_KEEP="1")
    trap = Trap(folder)
    with Job(folder, 1, 1, **trap.env) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        trap.on("read f.sheaf/.work/save-*/*-*", "hold", span=ALWAYS)
        require(job.save(load, "f", 2).status == OK, "the second save failed")
        trap.go()
        job.leave()
    require(kept(folder, "f") == [1, 2], "the expiry was not put off")
    trap = Trap(folder).on("rename * -> f.sheaf/3", "holdafter")
    with Job(folder, 1, 1, **trap.env) as job:
        job.call("load", load), job.call("fill", 3), job.start("write", "f", 3), trap.wait()
        os.truncate(max((folder.dir / "f.sheaf/3").rglob("*-*"), key=lambda path: path.stat().st_size), 10)
        if files != "sound":
            trap.on(SECOND, "fail", errno.EIO, span=ALWAYS)
        trap.go()
        job.finish(), job.leave()
    loaded = restart(folder, load, "f", 2 if files == "sound" else 1)
    left = kept(folder, "f")
    return (loaded.status, loaded.wrong) == (OK, 0) and (1 in left) == (files != "sound"), f"{left} if the second is {files}"


with ThreadPoolExecutor(2) as pool:
    held, found = zip(*pool.map(case, ["unreadable", "sound"]), strict=True)
verdict(all(held), f"the folder keeps {', and '.join(found)}")
