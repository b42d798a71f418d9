#!/usr/bin/python3
"""One rank opens a scratch file that exists, removes its name with unlink, writes, and closes. Without Sheaf it stays gone."""
from rig import *

where = folder(rst=b"o" * 8)
job = Mpi("mpich", 2, where, [program("mpich", "steps.c"), "0/open,0,self,w,rst", "0/sh,rm rst", "0/put,0,a,0,4", "0/close,0"]).wait()
verdict(job.is_clean and not os.listdir(where), f"{job}, and the folder has {os.listdir(where)}")
