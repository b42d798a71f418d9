#!/usr/bin/python3
"""Rows 9 and 13: the newest checkpoint is readable, and INVALID has its cause.

A user keeps a copy of a checkpoint beside its file, by `cp -r ocean.sheaf/70 .`. It is taken for a misplaced checkpoint of `ice`, which
has the same size, and of any file that is new, also through SHEAF_FROM. With CONTROL=1 the copy goes to another folder.
"""
import os

from trap import NOT_COMMITTED, OK, Folder, MiB, name, restart, run, saves, verdict, whole

folder, load = Folder(), whole(MiB)
saves(folder, load, "ocean", 60, 70)
saves(folder, load, "ice", 7)
run("cp", "-r", folder.dir / "ocean.sheaf/70", Folder().dir if os.environ.get("CONTROL") else folder.dir)
reads = [restart(folder, load, "ice"), restart(folder, load, "new"), restart(Folder(SHEAF_FROM=str(folder.dir)), load, "new")]
verdict([read.status for read in reads] == [OK, NOT_COMMITTED, NOT_COMMITTED],
        f"beside a backup of ocean, the restarts get {[name(read.status) for read in reads]}: {reads[0].error}")
