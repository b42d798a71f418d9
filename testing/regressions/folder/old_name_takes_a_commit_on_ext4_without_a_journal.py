#!/usr/bin/python3
"""Promise 1: from the moment that one rank sees success, the checkpoint survives a loss of power.
The folder is on ext4 without a journal. Saves follow the join and each other at once, so the kernel has written nothing by itself, and
inodes are used again whose old names are still on the disk. The power is cut after the last save, and e2fsck runs as at a boot."""
from trap import *

LOAD = whole(2 * MiB, 4)
DISK, AFTER = SCRATCH / "disk", SCRATCH / "disk-after"


def survives(last, form):
    # Another script's mount namespace may still have the old files mounted, with what it has cached of them.
    DISK.unlink(missing_ok=True)
    AFTER.unlink(missing_ok=True)
    run("truncate", "-s", "600M", DISK)
    run("mkfs.ext4", "-q", "-O", "^has_journal", DISK)
    with mounted("-o", "loop", DISK) as place:
        folder = Folder(place / "store", SHEAF_FORMAT=form)
        run("sync", "-f", place)
        with Job(folder) as job:
            for number in range(1, last + 1):
                require(job.save(LOAD, "state", number).status == OK, "a save failed")
        # The loop device's file holds only what has reached the disk.
        AFTER.unlink(missing_ok=True)  # A mount namespace may still hold the last copy.
        run("cp", "--sparse=always", DISK, AFTER)
    require(attempt("e2fsck", "-fy", AFTER).returncode < 4, "e2fsck could not repair the disk")
    with mounted("-o", "loop", AFTER) as place, Job(Folder(place / "store"), ranks=3) as job:
        read = job.read(LOAD, "state") if job.joined.status == OK else job.joined
    return read[:3] == (OK, last, 0)


cases = [(last, form) for form in ("segments", "flat") for last in (2, 3, 5)]
lost = [case for case in cases if not survives(*case)]
verdict(not lost, f"of {len(cases)} confirmed checkpoints, these were gone after a power cut: {lost}")
