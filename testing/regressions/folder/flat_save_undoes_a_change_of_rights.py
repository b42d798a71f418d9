#!/usr/bin/python3
"""Promise 79: permissions say who reads. DIR/FILE is made private while a flat save writes its image, and must stay so."""
from trap import *

os.umask(0o022)
load, folder = whole(MiB), Folder(SHEAF_FORMAT="flat")
saves(folder, load, "f", 1)
# This is the sync of the empty image.
trap = Trap(folder).on("fsync */save-*-0-0", "hold")
with Job(folder, 2, **trap.env) as job:
    job.call("load", load), job.call("fill", 2), job.start("write", "f", 2)
    trap.wait()
    (folder.dir / "f").chmod(0o600)
    trap.go()
    require(job.finish().status == OK, "the save failed")
require((folder.dir / "f").read_bytes() == image(MiB, 2), "the file is not checkpoint 2")
mode = (folder.dir / "f").stat().st_mode & 0o777
verdict(mode == 0o400, f"the mode is {mode:o}")
