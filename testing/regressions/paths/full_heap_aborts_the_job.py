#!/usr/bin/python3
"""A limit of promise 26. With no memory left, a job starts more nonblocking calls at once than the layer's reserve has room for.
The layer may then end the job, as MPI does. What was stored must stay as it was."""
from rig import *

CALLS = 50000
where = folder()
store = dict(SHEAF_STORE=where, SHEAF_FORMAT="flat")
require(Mpi("mpich", 1, where, "open,0,world,wc,sheaf:f put,0,o,0,16 close,0", **store).wait(120).is_clean, "the first save failed")
job = Mpi("mpich", 1, where, [program("mpich", "no_memory_for_the_layer.c"), CALLS, CALLS], MALLOC_ARENA_MAX=1, **store).wait(120)
require(job.outcomes("open") == ["ok"], f"the job: {job}")
read = Mpi("mpich", 1, where, "open,0,world,r,sheaf:f get,0,0,16 close,0", **store).wait(120).outcomes("get")
due = (["=a16"], f"a{CALLS}") if job.outcomes("close") == ["ok"] else (["=o16"], "o16")
verdict(not job.hung and (read, runs(where / "f")) == due, f"the job: {job}. A restart reads {read}, and the file is {runs(where / 'f')}")
