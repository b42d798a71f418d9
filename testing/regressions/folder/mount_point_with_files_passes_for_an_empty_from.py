#!/usr/bin/python3
"""Promises 10, 13 and 43. As `from_that_is_unmounted_passes_for_empty`, but the bare mount point has a file of its own. It is on the same
file system as SHEAF_FROM was, or has the same inode number. Once SHEAF_FROM is mounted again, it must be read."""
from concurrent.futures import ThreadPoolExecutor

from trap import *

LOAD = whole(MiB)


def read_while_away(is_top):
    with mounted("-t", "tmpfs", "tmpfs") as disk, mounted("-t", "tmpfs", "tmpfs") as other_disk:
        source, place = (disk, other_disk) if is_top else (disk / "run", disk / "place")
        place.mkdir(exist_ok=True)
        (place / ("lost+found" if is_top else "NOT_MOUNTED")).touch()
        saves(Folder(source), LOAD, "f", 5)
        run("mount", "--bind", source, place)
        with Job(Folder(SHEAF_FROM=str(place)), 2) as job:
            require(job.joined.status == OK, "the join failed")
            run("umount", "--lazy", place)
            away = job.read(LOAD, "f").status
            run("mount", "--bind", source, place)
            back = job.read(LOAD, "f")
            run("umount", "--lazy", place)
        require((back.status, back.wrong) == (OK, 0), "the read failed once the folder was back")
        return away


# Each read waits a while for the folder to come back.
with ThreadPoolExecutor() as pool:
    answers = list(pool.map(read_while_away, [False, True]))
verdict(set(answers) == {UNAVAILABLE}, f"a read gave {name(answers[0])} on the same file system, and {name(answers[1])} with the same inode number")
