#!/usr/bin/python3
"""Promise 50: a job with a reader of its file fills the disk, and its close fails. Then there is room for a smaller save, but not for
a copy of the failed draft. That save must succeed. The control has no reader."""
from rig import *

MB = 1 << 20
AGAIN = f"open,0,world,w,rst resize,0,0 0/put,0,b,0,{2 * MB} close,0"


def after_a_full_disk(reader):
    where = small_disk("16m")
    (where / "rst").write_bytes(b"o" * 2 * MB)
    (where / "junk").write_bytes(b"j" * 6 * MB)
    job = Mpi("mpich", 2, where, f"{reader} barrier open,0,world,w,rst 0/put,0,a,0,{12 * MB} close,0 0/sh,rm${{IFS}}junk barrier {AGAIN}").wait(100)
    require(not job.hung and job.outcomes("close")[0].startswith("ERR"), f"the closes gave {job.outcomes('close')}")
    return job.outcomes("close")[-1], runs(where / "rst")


SAVED = "ok", f"b{2 * MB}"
require(after_a_full_disk("") == SAVED, "the control went wrong")
found = after_a_full_disk("1/open,1,self,r,rst")
verdict(found == SAVED, f"the last close, and the file: {found}")
