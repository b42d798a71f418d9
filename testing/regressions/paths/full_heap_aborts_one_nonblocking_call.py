#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". There is no memory even for the record of a nonblocking call."""
from rig import *

where = folder()
job = Mpi("mpich", 1, where, [program("mpich", "no_memory.c")], SHEAF_STORE=where, MALLOC_ARENA_MAX=1).wait(120)
require(job.outcomes("open") == ["ok"], f"the job: {job}")
verdict(job.is_clean, f"the job: {job}: {job.err.strip()[:100]}")
