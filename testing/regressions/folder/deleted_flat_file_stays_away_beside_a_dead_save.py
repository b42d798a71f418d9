#!/usr/bin/python3
"""Promise 34: a flat DIR/FILE is one whole checkpoint, and a restart brings it back if it was deleted. Here a job has died just before its commit,
and so still has the file's turn. In the control no job has died."""
from trap import *

load = whole(MiB)


def comes_back(has_died):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "f", 1)
    if has_died:
        killed_save(folder, whole(MiB, 1), "f", 2, "rename * -> f.sheaf/2")
    (folder.dir / "f").unlink()
    with Job(folder, 2) as job:
        require(job.read(load, "f").status == OK, "the restart failed")
        return eventually((folder.dir / "f").exists, 20 if has_died else 100)


require(comes_back(False), "the control failed")
verdict(is_back := comes_back(True), f"after the restart, DIR/f is {'back' if is_back else 'still missing'}")
