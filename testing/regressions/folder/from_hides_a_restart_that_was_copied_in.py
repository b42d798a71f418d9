#!/usr/bin/python3
"""Row 108: with no checkpoint, an ordinary file of that name gives CONFLICT and names `sheaf import`.

A flat run starts from checkpoint 1 in SHEAF_FROM, and gets to 50. Its DIR/FILE is copied to a new folder, and the same job script
is run there. The model silently starts again from checkpoint 1. With CONTROL=1 SHEAF_FROM is not set for that restart.
"""
import os
import shutil

from trap import CONFLICT, Folder, MiB, name, restart, saves, verdict, whole

load, parent, moved = whole(MiB), Folder(), Folder(SHEAF_FORMAT="flat")
saves(parent, load, "f", 1)
first = Folder(SHEAF_FORMAT="flat", SHEAF_FROM=str(parent.dir))
saves(first, load, "f", 50)
shutil.copyfile(first.dir / "f", moved.dir / "f")
read = restart(moved, load, "f", SHEAF_FROM="" if os.environ.get("CONTROL") else str(parent.dir))
verdict(read.status == CONFLICT, f"beside a copy of checkpoint 50, the restart gets {name(read.status)} and checkpoint {read.number}")
