#!/usr/bin/python3
"""Promise 48. A program that starts MPI with MPI_Session_init alone can get neither a draft nor a copy. Its open of a file under
SHEAF_PATHS must fail, say why, and leave the file. It must still write a file that is not covered.
MPICH opens no file in a session by itself, so a shim stands in for one."""
from rig import HERE, Mpi, folder, require, runs, shim, verdict

where = folder(rst=b"o" * 16, other=b"o" * 16)


def write(name):
    steps = f"open,0,world,w,{name} write,0,a,0,4 close,0"
    return Mpi("mpich", 2, where, steps, paths=where / "rst", preload=[shim(HERE / "sessions_only.c")]).wait(100)


require(write("other").is_clean and runs(where / "other") == "a8o8", "the file that is not covered was not written")
job = write("rst")
is_refused = job.outcomes("open") == ["ERR_OTHER"] * 2 and "has not called MPI_Init" in job.err
verdict(is_refused and runs(where / "rst") == "o16", f"the file was o16 and is {runs(where / 'rst')}, after {job.notices}")
