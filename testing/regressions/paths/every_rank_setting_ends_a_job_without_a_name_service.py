#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". SHEAF_EVERY_RANK=1 reaches only rank 0, and the only name server is a shared one."""
from rig import *

each = {0: {"SHEAF_EVERY_RANK": 1}}
job = Mpi("mpich", 2, folder(), "sum", launcher=name_server(), each=each, SHEAF_LATENESS=2).wait()
verdict(job.is_clean and job.outcomes("sum") == ["=2"] * 2, f"the job: {job}, and it said {job.notices[:1]}")
