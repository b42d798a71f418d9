#!/usr/bin/python3
"""Promise 41. A file keeps 2 checkpoints, and a bit of the second rots. A full save must then not let the first expire."""
from trap import *

folder, load = Folder(SHEAF_KEEP="2"), whole(MiB)
saves(folder, load, "f", 1, 2)
with open(max((folder.dir / "f.sheaf/2").iterdir(), key=lambda path: path.stat().st_size), "r+b") as file:
    byte, = os.pread(file.fileno(), 1, 1000)
    os.pwrite(file.fileno(), bytes([byte ^ 1]), 1000)
require(restart(folder, load, "f", 2).status == CORRUPT, "the second checkpoint is not damaged")
saves(folder, load, "f", 3)
found = kept(folder, "f")
verdict(found == [1, 2, 3], f"after save 3 the file has {found}")
