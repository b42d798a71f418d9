#!/usr/bin/python3
"""Promises 53 and 54: a close keeps the file's permissions and attributes, or fails if another program has changed the file. The user
makes the file private and gives it an attribute while a job has it open. In the control that happens just before the open."""
from rig import *


def after_a_save(steps):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    (where / "rst").chmod(0o644)
    job = Mpi("mpich", 1, where, steps.replace("pause", f"pause,{gate}"))
    reaches(gate)
    (where / "rst").chmod(0o600)
    os.setxattr(where / "rst", "user.note", b"1")
    gate.touch()
    require(not job.wait().hung, "the job hung")
    return oct((where / "rst").stat().st_mode & 0o777), os.listxattr(where / "rst"), job.outcomes("close")


KEPT = "0o600", ["user.note"]
require(after_a_save("pause open,0,world,w,rst put,0,a,0,10 close,0")[:2] == KEPT, "the control went wrong")
found = after_a_save("open,0,world,w,rst put,0,a,0,10 pause close,0")
verdict(found[:2] == KEPT, f"the mode, the attributes and the close's outcome are {found}")
