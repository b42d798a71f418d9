#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". With no memory left, a job starts more nonblocking calls at once than the layer's reserve has room for."""
from rig import *

where = folder()
job = Mpi("mpich", 1, where, [program("mpich", "no_memory_for_the_layer.c"), 50000, 50000], SHEAF_STORE=where, MALLOC_ARENA_MAX=1).wait(120)
require(job.outcomes("open") == ["ok"], f"the job: {job}")
verdict(job.is_clean, f"the job: {job}: {job.err.strip()[:100]}")
