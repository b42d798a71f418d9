#!/usr/bin/python3
"""Rows 38 and 41, K3. `sheaf verify` finds checkpoint 2 damaged. Then `.sheaf` is deleted, as row 38 allows, or is left out of a copy.
The next save must still keep checkpoint 1, which is the only good one beside its own. CONTROL=1 deletes nothing."""
import os
import shutil

from rot import Folder, MiB, require, rot, verdict
from trap import kept, saves, whole

folder, load = Folder(SHEAF_KEEP="2"), whole(MiB)
saves(folder, load, "f", 1, 2)
rot(folder, "f", 2)
require(folder.sheaf("verify", "f").returncode, "the second checkpoint is not damaged")
if not os.environ.get("CONTROL"):
    shutil.rmtree(folder.dir / ".sheaf")
saves(folder, load, "f", 3)
found = kept(folder, "f")
verdict(1 in found, f"after save 3 the file has {found}")
