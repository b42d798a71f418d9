#!/usr/bin/python3
"""Promise 46: "any save that finds the folder full" makes up for a missed expiry. A folder has room for keep + 1 checkpoints, and a job is killed
just after a commit. The next save's first try at that expiry meets one passing fault. The save must still succeed. Needs root, for a tmpfs."""
from trap import *

SIZE = 16 * MiB
load = whole(SIZE)


def next_save(has_fault):
    with mounted("-t", "tmpfs", "-o", f"size={SIZE * 7 // 2}", "tmpfs") as place:
        folder = Folder(place)
        saves(folder, load, "f", 1, 2)
        killed_save(folder, load, "f", 3, "rename * -> f.sheaf/3", "killafter")
        restart(folder, load, "f")
        trap = Trap(folder)
        if has_fault:
            # The first such call is the save's own, and the second the expiry's.
            trap.on("create */holder", "fail", errno.EIO, first=1)
        saved = save(folder, load, "f", 4, **trap.env)
        require(bool(trap.hits()) == has_fault, "the fault did not hit")
        return saved.status, kept(folder, "f")


require(next_save(False)[0] == OK, "the control failed")
status, left = next_save(True)
verdict(status == OK, f"the save gave {name(status)}, with {left} kept for keep 2")
