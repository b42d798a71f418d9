#!/usr/bin/python3
"""Promise 41. As `rotten_checkpoint_counts_towards_keep`, but no job reads the second checkpoint. Only `sheaf verify` does."""
from rot import *

folder, load = Folder(SHEAF_KEEP="2"), whole(MiB)
saves(folder, load, "f", 1, 2)
rot(folder, "f", 2)
require(folder.sheaf("verify", "f").returncode, "the second checkpoint is not damaged")
saves(folder, load, "f", 3)
found = kept(folder, "f")
verdict(found == [1, 2, 3], f"after save 3 the file has {found}")
