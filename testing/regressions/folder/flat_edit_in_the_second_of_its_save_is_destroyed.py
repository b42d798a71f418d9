#!/usr/bin/python3
"""docs/folder.md: "An image that you have edited ... is your own file". The file system keeps whole seconds, and a script edits
DIR/FILE as soon as its save has returned. The next save must leave the edit alone."""
from trap import *

SIZE = MiB
load, mine, lost = whole(SIZE), b"edited" + image(SIZE, 1)[6:], 0
for _ in range(3):
    folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="1")
    with Job(folder, 2, LD_PRELOAD=str(shim(HERE / "whole_seconds.c"))) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        with open(folder.dir / "f", "r+b") as file:
            file.write(b"edited")
        job.save(load, "f", 2)
        job.leave()
    lost += not is_anywhere(mine, folder.dir)
verdict(lost == 0, f"{lost} of 3 edits were destroyed")
