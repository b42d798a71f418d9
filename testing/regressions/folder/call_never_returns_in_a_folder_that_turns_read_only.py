#!/usr/bin/python3
"""Promise 7: a call that cannot be done is refused. Under a running job the folder turns read-only, so that the file system answers
every change at once with EROFS. A save must end. The control is a job of one rank, which has nobody to agree with."""
from trap import *

load = whole(2 * MiB)


def ends(ranks):
    folder = Folder()
    saves(folder, load, "f", 1)
    trap = Trap(folder)
    with Job(folder, ranks, ranks, patience=70, **trap.env) as job:
        require(job.read(load, "f").status == OK, "the restart failed")
        trap.on("@(create|mkdir|write|link|rename|unlink|rmdir) *", "fail", errno.EROFS, span=ALWAYS)
        try:
            return job.save(load, "f", 2).status == DENIED
        except Hung:
            return False


require(ends(1), "the control failed")
verdict(ends(2), "a save by two ranks must give DENIED within 70 s")
