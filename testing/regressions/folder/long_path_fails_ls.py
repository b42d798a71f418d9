#!/usr/bin/python3
"""A folder may hold its user's other files. Beside a checkpoint lies a tree that is deeper than PATH_MAX. `sheaf ls` must still list the checkpoint."""
import sys

sys.dont_write_bytecode = True
from trap import *

folder = Folder()
saves(folder, layout(deal(MiB, 65536, 2), MiB), "sea", 1)
require("sea" in folder.sheaf("ls").stdout, "the control failed")
deepest = os.open(folder.dir, os.O_RDONLY)
for _ in range(30):
    os.mkdir("d" * 200, dir_fd=deepest)
    deepest = os.open("d" * 200, os.O_RDONLY, dir_fd=deepest)
listed = folder.sheaf("ls")
verdict(listed.returncode == 0 and "sea" in listed.stdout, f"ls ends with {listed.returncode}. {listed.stderr[-100:].strip()}")
