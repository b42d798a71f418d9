#!/usr/bin/python3
"""Promise 13: a job of one rank reads a copy of checkpoints, which has no .sheaf and is mounted read-only. It is unmounted after the join,
and the bare mount point has a file of its own. That must not pass for a store without checkpoints, on which a model would begin from nothing."""
from concurrent.futures import ThreadPoolExecutor

from trap import *

LOAD = whole(MiB)
require_root("mount a disk")
copy = Folder()
saves(copy, LOAD, "f", 5)
shutil.rmtree(copy.dir / ".sheaf")


def read_while_away(own_files):
    with mounted("-t", "tmpfs", "tmpfs") as below:
        place = below / "run"
        place.mkdir()
        for file in own_files:
            (place / file).touch()
        run("mount", "-o", "bind,ro", copy.dir, place)
        with Job(Folder(place), 1, 1) as job:
            require(job.joined.status == OK, "the join failed")
            require(job.read(LOAD, "f").status == OK, "the read failed before the unmount")
            run("umount", "--lazy", place)
            return job.read(LOAD, "f").status


# A read waits a while for the store to come back.
with ThreadPoolExecutor() as pool:
    control, away = pool.map(read_while_away, [[], ["NOT_MOUNTED"]])
require(control == UNAVAILABLE, f"with an empty mount point the read gave {name(control)}")
verdict(away == UNAVAILABLE, f"a read of a committed file gave {name(away)}")
