#!/usr/bin/python3
"""Rows 38 and 41. `sheaf verify` finds rot in checkpoint 2, but may not write in its directory, and so leaves its note in `.sheaf`. That
is deleted, as the guide allows. The damaged checkpoint must still not count towards `keep`. CONTROL=1 leaves `.sheaf` alone."""
import errno
import os
import shutil

from trap import ALWAYS, Folder, MiB, Trap, kept, require, saves, verdict, whole

load, folder = whole(MiB), Folder(SHEAF_COMPRESS="off")
saves(folder, load, "f", 1, 2)
with open(max((folder.dir / "f.sheaf/2").iterdir(), key=lambda path: path.stat().st_size), "r+b") as file:
    file.write(bytes(100))
closed = Trap(folder).on("* f.sheaf/2/damaged@*", "fail", errno.EACCES, span=ALWAYS)
require(folder.sheaf("verify", "f", **closed.env).returncode != 0, "verify has passed the rot")
require(os.listdir(folder.dir / ".sheaf/damaged"), "verify has left no note")
if not os.environ.get("CONTROL"):
    shutil.rmtree(folder.dir / ".sheaf")
saves(folder, load, "f", 3)
verdict(1 in kept(folder, "f"), f"2 is known to be damaged, and the file keeps {kept(folder, 'f')}")
