#!/usr/bin/python3
"""A close that succeeds keeps a file's links. A job has two handles on a file with two names, and closes one, which commits. It tries to delete
the file, which fails, and then closes the other. The two names must still be one file. In the control it does not try."""
from rig import *


def outcome(deletion):
    where, counter = folder(rst=b"o" * 16), folder(count=bytes(8))
    os.link(where / "rst", where / "latest")
    steps = f"open,0,world,w,rst open,1,world,w,rst put,1,a,0,4 close,1 {deletion} put,0,b,4,4 close,0"
    job = Mpi("mpich", 1, where, steps, preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where, SHIM_COUNT=counter / "count",
              SHIM_MATCH="unlink /rst", SHIM_AT=0, SHIM_SPAN=3).wait(100)
    require(job.outcomes("delete") == ["ERR_IO"] * bool(deletion), f"the deletion did not fail: {job}")
    return job.outcomes("close"), runs(where / "rst"), (where / "rst").samefile(where / "latest")


KEPT = (["ok", "ok"], "a4b4o8", True)
require(outcome("") == KEPT, "the control went wrong")
found = outcome("delete,rst")
verdict(found == KEPT, f"the closes, the file, and whether the names are one file: {found}")
