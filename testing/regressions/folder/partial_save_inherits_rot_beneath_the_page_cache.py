#!/usr/bin/python3
"""Promises 1 and 10. What checkpoint 2 wrote rots on the disk while the kernel still has its pages. A partial save must not inherit that,
and let checkpoint 1 expire, or none is whole after a reboot. In the control nothing rots."""
from cached import *

SIZE = 200_000
PART = layout([[(0, 10)], []], SIZE)


def save_over(top, rots):
    folder = Folder(top / new_name())
    saves(folder, whole(SIZE), "f", 1, 2)
    if rots:
        rot_beneath_the_cache(max((folder.dir / "f.sheaf/2").iterdir(), key=lambda path: path.stat().st_size))
    return name(save(folder, PART, "f", 3).status), kept(folder, "f")


with small_disk() as top:
    require((control := save_over(top, rots=False))[0] == "OK", f"the control gave {control}")
    status, numbers = save_over(top, rots=True)
verdict((status, numbers) == ("CORRUPT", [1, 2]), f"the save gave {status}, and {numbers} are kept")
