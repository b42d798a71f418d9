#!/usr/bin/python3
"""Promise 41. As `edited_flat_file_counts_towards_keep`, but the user moves the file away before any save has met it."""
from trap import *

folder, load = Folder(SHEAF_FORMAT="flat"), whole(MiB)
saves(folder, load, "f", 1, 2)
with open(folder.dir / "f", "r+b") as file:
    file.write(b"edit")
(folder.dir / "f").rename(folder.dir / "mine")
require(folder.sheaf("verify", "f").returncode, "the second checkpoint is not damaged")
saves(folder, load, "f", 3)
found = kept(folder, "f")
verdict(found == [1, 2, 3], f"after save 3 the file has {found}")
