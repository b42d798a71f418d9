#!/usr/bin/python3
"""Rows 41 and 1: no damage makes Sheaf delete anything, and a checkpoint with a missing file does not count towards `keep`. A file keeps
one checkpoint. One file of the next save is deleted while its description is written, and so before the commit. The save may fail, or
write it again, but a whole checkpoint must be left. With CONTROL=1 the file is deleted a step earlier, while the save is announced."""
import os

from trap import ALWAYS, Folder, Job, MiB, OK, Trap, eventually, found_in, may_not_fire, name, require, restart, saves, verdict, whole

load, folder = whole(4 * MiB), Folder(SHEAF_KEEP="1")
saves(folder, load, "f", 1)
step = "create .sheaf/runs/*/1-*" if os.environ.get("CONTROL") == "1" else "create */save-*/description"
trap = Trap(folder).on(step, "hold", span=ALWAYS).on("rename * -> */turn", "hold")
may_not_fire("rename * -> */turn")  # A save that has failed takes no turn.


def written():
    return [path for path in found_in(folder.dir, "f.sheaf/.work/save-*/**") if path.stat().st_size > MiB]


with Job(folder, 2, **trap.env) as job:
    job.call("load", load), job.call("fill", 2), job.start("write", "f", 2), trap.wait()
    require(eventually(written, 30), "the save has written no file")
    written()[0].unlink(), trap.go()
    saved = job.finish()
    job.leave()
found = {number: restart(folder, load, "f", number) for number in (1, 2)}
verdict(any((read.status, read.wrong) == (OK, 0) for read in found.values()),
        f"the save gave {name(saved.status)}, checkpoint 1 reads as {name(found[1].status)}, and 2 as {name(found[2].status)}")
