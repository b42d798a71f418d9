#!/usr/bin/python3
"""Promises 13 and 54. A member of a group saves another's file, which has two names, and the close succeeds. The job still has a handle that
only reads, and is killed later. The restart saves the file, which must keep its owner and reach both names. In the control that handle
is closed before the crash. It needs root, to play two users."""
from rig import *


def outcome(end):
    shared = folder(rst=b"o" * 16)
    give(shared, 0o2775), give(shared / "rst", 0o664)
    os.link(shared / "rst", shared / "latest")
    for steps in [f"open,1,world,r,rst put,0,a,0,16 close,0 {end}", "put,0,b,0,16 close,0"]:
        job = Mpi("mpich", 1, shared, f"open,0,world,w,rst {steps}", before=as_user(MEMBER), LD_PRELOAD=copy_of_layer()).wait()
        require(job.outcomes("close") and not job.errors, f"the job: {job}")
    return (shared / "rst").stat().st_uid, runs(shared / "rst"), runs(shared / "latest")


require(outcome("close,1 crash") == (OWNER, "b16", "b16"), "the control went wrong")
found = outcome("crash")
verdict(found == (OWNER, "b16", "b16"), f"the owner was {OWNER}; now it and the names are {found}")
