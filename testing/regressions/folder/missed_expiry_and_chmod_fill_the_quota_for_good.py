#!/usr/bin/python3
"""Promise 46: "If an expiry was missed, ... any save that finds the folder full" makes up for it. A folder has room for keep + 1 checkpoints,
a job is killed just after a commit, and its user runs `chmod -R g+rX` before the restart. Needs root, for a tmpfs."""
from trap import *

SIZE = 16 * MiB
load = whole(SIZE)


def later_saves(has_chmod):
    with mounted("-t", "tmpfs", "-o", f"size={SIZE * 7 // 2}", "tmpfs") as place:
        folder = Folder(place)
        saves(folder, load, "f", 1, 2)
        killed_save(folder, load, "f", 3, "rename * -> f.sheaf/3", "killafter")
        # The kernel's clock has a grain.
        committed = (folder.dir / "f.sheaf/3").stat().st_ctime_ns
        require(eventually(lambda: folder.dir.touch() or folder.dir.stat().st_mtime_ns > committed, 30), "the clock stands still")
        if has_chmod:
            run("chmod", "-R", "g+rX", folder.dir)
        restart(folder, load, "f")
        return [name(save(folder, load, "f", number).status) for number in (4, 5)], kept(folder, "f")


control = later_saves(False)
require(control[0] == ["OK"] * 2, f"the control gave {control}")
statuses, left = later_saves(True)
verdict(statuses == ["OK"] * 2, f"two later jobs got {statuses}, with {left} kept for keep 2")
