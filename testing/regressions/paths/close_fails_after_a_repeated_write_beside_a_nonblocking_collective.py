#!/usr/bin/python3
"""Promise 13. A write fails on a handle that has made a nonblocking collective one, and has waited for that. The program repeats it, which succeeds, and closes."""
from rig import *

for sheaf in [False, True]:
    where = folder()
    steps = "open,0,world,wc,rst put,0,a,0,4 iwrite,0,a,0,4 wait put,0,a,4,4 put,0,a,4,4 close,0"
    job = Mpi("mpich", 1, where, steps, sheaf, preload=[shim(HERE / "trip.c")], TRIP=f"write 1 28 {where}/{'sheaf-incomplete/rst.*' if sheaf else 'rst'}").wait()
    require("tripped" in job.err, f"no write failed: {job}")
    is_right = job.outcomes("close") == ["ok"] and runs(where / "rst") == "a8"
    require(is_right or sheaf, f"MPI alone: {job}")
verdict(is_right, f"the close: {job.outcomes('close')}, and the file: {runs(where / 'rst')}")
