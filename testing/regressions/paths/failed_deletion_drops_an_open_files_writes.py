#!/usr/bin/python3
"""Promise 47: a close that succeeds has put all that its handle wrote under the file's name. A job has a file open, and its deletion of
that fails, by MPI_File_delete or at the close of another handle. The file is still there, so the close must save the writes or fail.
In the control the job does not try."""
from rig import *


def outcome(deletion):
    where, counter = folder(rst=b"o" * 16), folder(count=bytes(8))
    steps = f"open,0,world,w,rst put,0,a,0,4 {deletion} put,0,b,4,4 close,0"
    job = Mpi("mpich", 1, where, steps, preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where, SHIM_COUNT=counter / "count",
              SHIM_MATCH="unlink /rst", SHIM_AT=0, SHIM_SPAN=3).wait(100)
    require(not job.hung and (not deletion or job.errors), f"the deletion did not fail: {job}")
    return job.outcomes("close")[-1], runs(where / "rst")


require(outcome("") == ("ok", "a4b4o8"), "the control went wrong")
found = [outcome("delete,rst"), outcome("open,1,world,wd,rst close,1")]
verdict(all(close != "ok" or content == "a4b4o8" for close, content in found), f"the last close, and the file: {found}")
