#!/usr/bin/python3
"""Promises 12 and 13. A job opens a file for writing with MPI_MODE_DELETE_ON_CLOSE, and never closes that handle. It saves the file
through another, whose close succeeds. After MPI_Finalize the save must be there, as it is with MPI alone."""
from rig import *

for sheaf in [False, True]:
    where = folder(rst=b"o" * 16)
    job = Mpi("mpich", 2, where, "open,1,world,wd,rst open,0,world,w,rst write,0,a,0,8 close,0", sheaf).wait()
    require(job.is_clean and (sheaf or runs(where / "rst") == "a16"), f"the job: {job}")
verdict(runs(where / "rst") == "a16", f"the name has {runs(where / 'rst')}")
