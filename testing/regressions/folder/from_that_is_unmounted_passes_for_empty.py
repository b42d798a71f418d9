#!/usr/bin/python3
"""Promises 10, 13 and 43: SHEAF_FROM is a mount point, and is unmounted for a while after the join. Its empty directory must not pass for a run
without checkpoints: a restart would begin from nothing, and a first partial save would commit zeros. The store's own folder has such a check."""
from trap import *

SIZE = MiB
ALL, PATCH = deal(SIZE, 65536, 2), [[(0, 100)], [(5000, 100)]]
RIGHT = Model().after(ALL, SIZE, 5).after(PATCH, SIZE, 6)
require_root("mount a disk")
other = Folder()
saves(other, whole(SIZE), "f", 5)


def restart_and_save(is_away):
    with mounted("--bind", other.dir) as place, Job(Folder(SHEAF_FROM=str(place)), 2) as job:
        require(job.joined.status == OK, "the join failed")
        if is_away:
            run("umount", "--lazy", place)
        saved = job.save(layout(PATCH, SIZE), "f", 6)
        missing = job.read(whole(SIZE), "g").status
        if is_away:
            run("mount", "--bind", other.dir, place)
        return saved.status, job.read(whole(SIZE), "f", 6, RIGHT).wrong, missing


saves(other, whole(SIZE), "g", 5)
require(restart_and_save(False) == (OK, 0, OK), "the control failed")
saved, wrong, read = restart_and_save(True)
verdict(not wrong and read != NOT_COMMITTED, f"the save gave {name(saved)} with {wrong} wrong bytes, and a read of another file {name(read)}")
