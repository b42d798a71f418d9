#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". There is no memory to list the blocks of a write's datatype."""
from rig import *

where = folder()
job = Mpi("mpich", 1, where, [program("mpich", "large_type.c")], SHEAF_STORE=where, MALLOC_ARENA_MAX=1).wait(120)
require(job.outcomes("open") == ["ok"], f"the job: {job}")
verdict(job.is_clean and job.outcomes("write") in (["NO_MEM"], ["ok"]), f"{job}, and the write gave {job.outcomes('write')}")
