#!/usr/bin/python3
"""Row 10: a partial save gets CONFLICT only if its file has gone back. Two jobs each own half of a file, and start from checkpoint 20 in
SHEAF_FROM. One saves its half as 30. The other's save of 40 is refused, though nothing was removed. 82c256a9 takes it.
With CONTROL=1 checkpoint 20 is in the store itself."""
import os

from trap import NAMES, OK, Folder, Job, MiB, layout, require, saves, verdict, whole

FIRST, SECOND = (layout([[(at, MiB // 2)]], MiB) for at in (0, MiB // 2))
source = Folder()
saves(source, whole(MiB), "f", 20)
folder = source if os.environ.get("CONTROL") else Folder(SHEAF_FROM=str(source.dir))
with Job(folder, 1, 1) as ocean, Job(folder, 1, 1) as ice:
    require(ocean.read(FIRST, "f").status == ice.read(SECOND, "f").status == OK, "a restart fails")
    require(ocean.save(FIRST, "f", 30).status == OK, "the first save fails")
    saved = ice.save(SECOND, "f", 40)
verdict(saved.status == OK, f"the second job's save gives {NAMES[saved.status]} {saved.error}")
