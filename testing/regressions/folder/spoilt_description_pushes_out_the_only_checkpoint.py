#!/usr/bin/python3
"""docs/folder.md: with SHEAF_KEEP=1, a save that its disk has spoilt fails, and the old checkpoint stays. The disk under an ext4 spoils
the second save's description, and syncs it, while the page cache has the good bytes. A whole checkpoint must be left once the
disk is mounted again. With CONTROL=1 the disk is sound."""
import os
import re

from trap import OK, SCRATCH, Folder, Job, MiB, Trap, found_in, mounted, name, require, restart, run, saves, verdict, whole

load = whole(4 * MiB)


def spoil(disk, contents):
    places = [found.start() for found in re.finditer(re.escape(contents), disk.read_bytes())]
    require(places, "the description is not on the disk")
    with open(disk, "r+b") as file:
        for at in places:
            file.seek(at)
            file.write(bytes(len(contents)))


disk = SCRATCH / "disk.img"
run("mkfs.ext4", "-q", "-b", 4096, disk, "48M")
with mounted("-o", "loop", disk) as place:
    folder = Folder(place / "run", SHEAF_KEEP="1")
    saves(folder, load, "f", 1)
    trap = Trap(folder).on("fsync f.sheaf/.work/save-*/description", "holdafter")
    with Job(folder, 2, **trap.env) as job:
        job.call("load", load)
        job.call("fill", 2)
        job.start("write", "f", 2)
        trap.wait(90)
        [description] = found_in(folder.dir, "f.sheaf/.work/save-*/description")
        if not os.environ.get("CONTROL"):
            spoil(disk, description.read_bytes())
        trap.go()
        saved = job.finish()
        job.leave()
    run("umount", place)
    run("mount", "-o", "loop", disk, place)
    new, old = (restart(folder, load, "f", number) for number in (2, 1))
verdict(
    (new if saved.status == OK else old).status == OK,
    f"the save gave {name(saved.status)}, it reads as {name(new.status)}, and the one before as {name(old.status)}",
)
