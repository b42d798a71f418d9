#!/usr/bin/python3
"""Promise 50. A job dies with another user's file open. The next opens it for writing and for reading, and closes the first handle unused.
Rank 0 then writes and syncs through a handle of its own. The reader must see that. In the control no job has died."""
from rig import *


def job_on(where, steps, sheaf=True):
    return Mpi("mpich", 2, where, steps, False, preload=[LAYER] * sheaf, before=as_user(MEMBER)).wait(200)


def foreign():
    where = folder(rst=b"o" * 16)
    give(where, 0o775), give(where / "rst", 0o664)
    return where


def read(has_died, sheaf=True):
    where = foreign()
    if has_died:
        job_on(where, "open,0,world,w,rst barrier crash", sheaf)
    job = job_on(where, "open,0,world,w,rst open,1,world,r,rst close,0 0/open,2,self,w,rst 0/put,2,b,12,8 0/sync,2 barrier "
                        "size,1 getall,1,0,16 barrier 0/close,2 close,1", sheaf)
    require(job.is_clean, f"the job: {job}")
    return job.outcomes("size") + job.outcomes("getall")


LAYER = copy_of_layer()
plain = read(True, sheaf=False)
require(read(False) == plain, "the control went wrong")
found = read(True)
verdict(found == plain, f"the reader got {found}, and without the layer {plain}")
