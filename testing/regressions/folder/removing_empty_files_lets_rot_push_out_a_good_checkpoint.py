#!/usr/bin/python3
"""Promise 41: a checkpoint that `sheaf verify` has found damaged does not count towards `keep`. Somebody then tidies the folder with
`find -empty -delete`. The next save must leave the older, whole checkpoint. With CONTROL=1 only empty directories are removed."""
import os

from rot import rot
from trap import Folder, MiB, kept, require, run, saves, verdict, whole

folder, load = Folder(SHEAF_KEEP="2"), whole(MiB)
saves(folder, load, "f", 1, 2)
rot(folder, "f", 2)
require(folder.sheaf("verify", "f").returncode, "no damage was found")
run("find", folder.dir, *(["-type", "d"] if os.environ.get("CONTROL") else []), "-empty", "-delete")
saves(folder, load, "f", 3)
verdict(1 in kept(folder, "f"), f"the save left {kept(folder, 'f')}, of which 2 is damaged")
