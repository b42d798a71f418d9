#!/usr/bin/python3
"""A user's own file is data too. He moves each old checkpoint out of the folder before it expires, and after the run moves them all back,
so that they leave no gap. A job that saves another file finds the folder full. No commit has missed them, so the job must leave them alone."""
from trap import *

load, folder, archive = whole(MiB), Folder(), Folder().dir
home = folder.dir / "sea.sheaf"
saves(folder, load, "sea", 1, 2)
for number in 1, 2, 3:
    (home / str(number)).rename(archive / str(number))
    saves(folder, load, "sea", number + 2)
# The kernel's clock has a grain.
require(eventually(lambda: archive.touch() or archive.stat().st_mtime_ns > (home / "5").stat().st_ctime_ns, 30), "the clock stands still")
for number in "123":
    (archive / number).rename(home / number)
full = Trap(folder).on("write */save-*/+([0-9a-f])-+([0-9])-+([0-9])-+([0-9])", "fail", errno.ENOSPC, span=ALWAYS)
require(save(folder, load, "other", 1, **full.env).status == NO_SPACE, "the job did not find the folder full")
verdict(kept(folder, "sea") == [1, 2, 3, 4, 5], f"of five checkpoints there are {kept(folder, 'sea')}")
