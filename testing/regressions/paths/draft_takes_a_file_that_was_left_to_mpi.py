#!/usr/bin/python3
"""Promises 12 and 13. Rank 1 opens a file by itself, and takes the disk for NFS, which leaves that handle to MPI. Rank 0 then opens it by itself, and writes.
Rank 1 writes and closes, and the job dies. What rank 1 has closed must be in the file, as it is with MPI alone."""
from rig import *

STEPS = ["1/open,0,self,w,rst", "barrier", "0/open,0,self,w,rst", "0/put,0,a,8,8",
         "barrier", "1/put,0,b,0,8", "1/close,0", "barrier", "crash"]
ON_NFS = {1: {"LD_PRELOAD": f"{layer('mpich')}:{shim(HERE / 'nfs.c')}"}}
for sheaf in [False, True]:
    where = folder(rst=b"o" * 16)
    job = Mpi("mpich", 2, where, [program("mpich", "steps.c"), *STEPS], sheaf, each=ON_NFS if sheaf else None).wait()
    require(job.outcomes("open") == ["ok"] * 2 and job.outcomes("close") and not job.hung, f"the job: {job}")
    is_right = job.outcomes("close") != ["ok"] or runs(where / "rst").startswith("b8")
    require(is_right or sheaf, f"MPI alone left {runs(where / 'rst')}")
verdict(is_right, f"rank 1's close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
