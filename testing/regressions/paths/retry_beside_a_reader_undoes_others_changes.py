#!/usr/bin/python3
"""Promises 50, 52 and 54: a job with a descriptor of its file has a failed close, and saves again. Before that open, or while it copies
the failed draft, the user sets an attribute or moves the draft, or another job saves. That must stand, and the save must succeed."""
from rig import *

STEPS = "fopen,1,rst open,0,world,w,rst put,0,a,0,10 close,0 pause,{} open,0,world,w,rst put,0,b,0,8 close,0"


def retry(before=None, during=None):
    """The folder afterwards, or None if the second save fails."""
    where, own = folder(rst=b"o" * 16), folder(count=bytes(8))
    job = Mpi("mpich", 1, where, STEPS.format(own / "failed"), preload=[shim(KIT / "fs_shim.c"), shim(HERE / "trip.c")],
              SHIM_PREFIX=where, SHIM_COUNT=own / "count", SHIM_MATCH="fsync /sheaf-incomplete/rst.*", SHIM_AT=0,
              TRIP=f"fsync 0 {own / 'copy'} *.previous")
    reaches(own / "failed")
    require(job.outcomes("close") == ["ERR_IO"], "the first close did not fail")
    if before:
        before(where)
    (own / "failed").touch()
    if during:
        reaches(own / "copy")
        during(where)
    (own / "copy").touch()
    return where if job.wait(100).outcomes("close") == ["ERR_IO", "ok"] else None


def move_draft(to):
    return lambda where: next(where.glob("sheaf-incomplete/rst.*")).rename(where / to)


def rival(where):
    require(Mpi("mpich", 1, where, "open,0,world,w,rst put,0,r,4,8 close,0").wait(100).is_clean, "the rival failed")


control = retry()
require(control and runs(control / "rst") == "b8o8", "the control went wrong")
marked = retry(before=lambda where: os.setxattr(where / "rst", "user.mark", b"new"))
found = [marked and "user.mark" in os.listxattr(marked / "rst")]
for action, name in (move_draft("kept"), "kept"), (move_draft("rst"), "rst"), (rival, "rst"):
    where = retry(during=action)
    found.append(where and runs(where / name))
verdict(found == [True, "a10o6", "b8a2o6", "b8r4o4"], f"the attribute, the draft moved aside, the file after it took the draft, and after a rival: {found}")
