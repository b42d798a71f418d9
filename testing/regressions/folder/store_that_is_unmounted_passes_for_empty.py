#!/usr/bin/python3
"""Promise 13: a job of one rank reads a copy of checkpoints, which has no .sheaf and is mounted read-only. It is unmounted for a while after the join.
What is left must not pass for a store without checkpoints, on which a model would begin from nothing."""
from concurrent.futures import ThreadPoolExecutor

from trap import *

LOAD = whole(MiB)
require_root("mount a disk")
disk = Folder()
copy = Folder(disk.dir / "run")
saves(copy, LOAD, "f", 5)
shutil.rmtree(copy.dir / ".sheaf")


def read_while_away(source, below):
    with mounted("-o", "bind,ro", source) as place, Job(Folder(place / below), 1, 1) as job:
        require(job.joined.status == OK, "the join failed")
        require(job.read(LOAD, "g").status == NOT_COMMITTED, "a file that was never saved is not said to be so")
        run("umount", "--lazy", place)
        away = job.read(LOAD, "f").status
        run("mount", "-o", "bind,ro", source, place)
        back = job.read(LOAD, "f")
        require((back.status, back.wrong) == (OK, 0), "the read failed once the store was back")
        require(job.read(LOAD, "g").status == NOT_COMMITTED, "the store still passes for unmounted")
        return away


# Each read waits a while for the store to come back.
with ThreadPoolExecutor() as pool:
    answers = list(pool.map(read_while_away, [copy.dir, disk.dir], ["", "run"]))
verdict(set(answers) == {UNAVAILABLE}, f"a read gave {name(answers[0])} at the mount point, and {name(answers[1])} below it")
