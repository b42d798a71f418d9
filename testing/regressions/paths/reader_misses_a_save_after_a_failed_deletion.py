#!/usr/bin/python3
"""A job's handles see what its other handles have written and closed. A job has a reader and two writers on a file with two names. One writer
commits. The job tries to delete the file, which fails, and closes the other writer. It then opens the file again, writes and closes.
The reader must see that write. In the control the job does not try to delete the file."""
from rig import *


def outcome(deletion):
    where, counter = folder(rst=b"o" * 16), folder(count=bytes(8))
    os.link(where / "rst", where / "latest")
    steps = (f"open,0,world,w,rst open,1,world,w,rst put,1,a,0,4 close,1 open,2,world,r,rst {deletion} close,0 "
             "open,0,world,w,rst put,0,b,4,4 close,0 sync,2 get,2,0,16 close,2")
    job = Mpi("mpich", 1, where, steps, preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where, SHIM_COUNT=counter / "count",
              SHIM_MATCH="unlink /rst", SHIM_AT=0, SHIM_SPAN=3).wait(100)
    require(job.outcomes("delete") == ["ERR_IO"] * bool(deletion), f"the deletion did not fail: {job}")
    return job.outcomes("get"), runs(where / "rst"), (where / "rst").samefile(where / "latest")


SEEN = (["=a4b4o8"], "a4b4o8", True)
require(outcome("") == SEEN, "the control went wrong")
found = outcome("delete,rst")
verdict(found == SEEN, f"the read, the file, and whether the names are one file: {found}")
