#!/usr/bin/python3
"""One rank opens a scratch file that exists, removes its name with unlink, writes, and closes. Without Sheaf it stays gone.
If the other rank has a descriptor, the layer has copied the file by then."""
from rig import *

wrong = []
for before in [[], ["1/fopen,0,rst", "barrier"]]:
    where = folder(rst=b"o" * 8)
    steps = [*before, "0/open,0,self,w,rst", "0/sh,rm rst", "0/put,0,a,0,4", "0/get,0,0,8", "0/close,0"]
    job = Mpi("mpich", 2, where, [program("mpich", "steps.c"), *steps]).wait()
    if not job.is_clean or job.outcomes("get") != ["=a4o4"] or os.listdir(where):
        wrong.append(f"{job}, and the folder has {os.listdir(where)}")
verdict(not wrong, "; ".join(wrong) or "the file stayed gone")
