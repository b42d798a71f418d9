#!/usr/bin/python3
"""Promise 2: a failed attempt never becomes visible. A file has a second hard link, and the sync in its close fails. No other job may open
it, and once the copy is moved back, both names must have the previous bytes."""
import os

from in_place import move_copy_back
from rig import KIT, Mpi, folder, require, runs, shim, verdict

where, counter = folder(rst=b"o" * 4096), folder(count=bytes(8))
os.link(where / "rst", where / "latest")
job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,x,0,8 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
          SHIM_COUNT=counter / "count", SHIM_MATCH="fsync /rst", SHIM_AT=0, SHIM_SPAN=1000).wait()
require(job.outcomes("close") == ["ERR_IO"], f"the close did not fail: {job}")
move_copy_back(where)
found = [runs(where / name) for name in ["rst", "latest"]]
verdict(found == ["o4096"] * 2, f"the file has {found[0]}, and its other name {found[1]}")
