#!/usr/bin/python3
"""Promise 50. A job saves another user's file, and keeps a reader with the hint romio_no_indep_rw, so that rank 1 opens it only when it must.
Rank 0 then makes the file longer through a handle of its own, and closes that. Both ranks must get the new size. The control has no hint."""
from rig import *


def job_on(where, steps, sheaf=True):
    return Mpi("mpich", 2, where, steps, False, preload=[LAYER] * sheaf, before=as_user(MEMBER)).wait(200)


def foreign():
    where = folder(rst=b"o" * 16)
    give(where, 0o775), give(where / "rst", 0o664)
    return where


def sizes(mode, sheaf=True):
    job = job_on(foreign(), f"open,0,world,w,rst open,1,world,{mode},rst write,0,a,0,4 close,0 "
                            "0/open,2,self,w,rst 0/put,2,b,12,8 0/close,2 barrier size,1 close,1", sheaf)
    require(job.is_clean, f"the job: {job}")
    return job.outcomes("size")


LAYER = copy_of_layer()
require(sizes("r") == sizes("rn", sheaf=False) == ["=20"] * 2, "the controls went wrong")
found = sizes("rn")
verdict(found == ["=20"] * 2, f"the ranks got the sizes {found}")
