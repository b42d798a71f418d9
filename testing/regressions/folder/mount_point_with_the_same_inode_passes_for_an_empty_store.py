#!/usr/bin/python3
"""Promise 13: a job of one rank reads a read-only copy of checkpoints, which has no .sheaf and is the top of a file system. That is mounted over an empty one,
as over a container's volume, so both have one inode number. Once it is unmounted, what is left must not pass for a store without checkpoints."""
from trap import *

LOAD = whole(MiB)
with mounted("-t", "tmpfs", "tmpfs") as place:
    below = place.stat().st_ino
    run("mount", "-t", "tmpfs", "tmpfs", place)
    try:
        require(place.stat().st_ino == below, "the two have different inode numbers")
        copy = Folder(place)
        saves(copy, LOAD, "f", 5)
        shutil.rmtree(place / ".sheaf")
        run("mount", "-o", "remount,ro", place)
        with Job(copy, 1, 1) as job:
            require(job.read(LOAD, "f").status == OK, "the read failed before the unmount")
            run("umount", "--lazy", place)
            away = job.read(LOAD, "f").status
    finally:
        attempt("umount", "--lazy", place)
verdict(away == UNAVAILABLE, f"a read of a committed file gave {name(away)}")
