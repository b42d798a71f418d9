#!/usr/bin/python3
"""Promises 33 and 38: `sheaf rm` works in a full folder, and .sheaf may be deleted whenever no job runs. A copy of checkpoints has none either."""
from full import *


def removes(has_own_dir):
    with mounted("-t", "tmpfs", "-o", "size=16m", "tmpfs") as place:
        folder = Folder(place)
        saves(folder, LOAD, "f", 1, 2)
        if not has_own_dir:
            shutil.rmtree(place / ".sheaf")
        fill(folder)
        done = folder.sheaf("rm", "f")
        return done.returncode == 0 and not kept(folder, "f")


require(removes(True), "the control failed")
holds = removes(False)
verdict(holds, "rm " + ("has freed the room" if holds else "fails for lack of room, once .sheaf has been deleted"))
