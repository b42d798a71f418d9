#!/usr/bin/python3
"""Row 44: a file remembers its `keep`, and SHEAF_KEEP cannot lower it. Only checkpoint 2 asks to keep ten, since 3 was copied in from a
run that keeps two. There are no user attributes, and 2's description does not answer throughout the next save. Nothing may expire."""
import os
import shutil

from trap import ALWAYS, Folder, Job, MiB, OK, Trap, kept, require, saves, verdict, whole

folder, other, load = Folder(), Folder(), whole(MiB)
saves(folder, load, "f", 1)
saves(folder, load, "f", 2, SHEAF_KEEP="10")
saves(other, load, "f", 1, 2, 3)
shutil.copytree(other.dir / "f.sheaf/3", folder.dir / "f.sheaf/3")
for attribute in os.listxattr(folder.dir / "f.sheaf/2"):
    if attribute.startswith("user."):
        os.removexattr(folder.dir / "f.sheaf/2", attribute)

trap = Trap(folder).on("read f.sheaf/2/description", "hold", span=ALWAYS)
with Job(folder, 2, SHEAF_KEEP="2", **trap.env) as job:
    require(job.save(load, "f", 4).status == OK, "the save failed")
    trap.go(), job.leave()
verdict(kept(folder, "f") == [1, 2, 3, 4], f"a file that keeps ten has {kept(folder, 'f')}")
