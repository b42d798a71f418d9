#!/usr/bin/python3
"""A crash loses no save, link or owner. A job saves another user's file with two names, and keeps a handle that only reads.
Rank 0 opens it for writing and writes, and the job dies. Once the copy is moved back, both names must have the save, and their owner.
In the control all ranks open it."""
import os

from in_place import move_copy_back
from rig import MEMBER, OWNER, Mpi, as_user, copy_of_layer, folder, give, require, runs, verdict


def job_on(where, steps, sheaf=True):
    return Mpi("mpich", 2, where, steps, False, preload=[LAYER] * sheaf, before=as_user(MEMBER)).wait(200)


def foreign():
    where = folder(rst=b"o" * 16)
    give(where, 0o775), give(where / "rst", 0o664)
    return where


def left_by(writer):
    where = foreign()
    os.link(where / "rst", where / "latest")
    job = job_on(where, f"open,0,world,w,rst open,1,world,r,rst write,0,a,0,4 close,0 {writer} 0/put,2,b,0,2 barrier crash")
    require(job.outcomes("put") == ["ok"], f"the job: {job}")
    move_copy_back(where)
    return [(runs(where / name), (where / name).stat().st_uid, (where / name).stat().st_nlink) for name in ["rst", "latest"]]


LAYER, WHOLE = copy_of_layer(), [("a8o8", OWNER, 2)] * 2
require(left_by("open,2,world,w,rst") == WHOLE, "the control went wrong")
found = left_by("0/open,2,self,w,rst")
verdict(found == WHOLE, f"the bytes, owner and links of the two names: {found}")
