#!/usr/bin/python3
"""Promise 13. A job saves a file that has a second hard link. It is killed in its close, after the commit, while it brings the file's
own inode up to date. The restart saves the file again, which must reach both names."""
from rig import *

where, counter = folder(rst=b"o" * 16), folder(count=bytes(8))
os.link(where / "rst", where / "latest")
dead = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,x,0,8 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
           SHIM_COUNT=counter / "count", SHIM_MATCH="fsync *.copy", SHIM_AT=0, SHIM_ERRNO=-1).wait()
require(not dead.outcomes("close") and runs(where / "rst") == "x8o8", "the job did not die after its commit")
job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,a,0,16 close,0").wait()
require(job.is_clean, f"the restart: {job}")
found = [runs(where / name) for name in ["rst", "latest"]]
verdict(found == ["a16"] * 2, f"the names have {found}")
