#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". Every rank has SHEAF_EVERY_RANK=1, the only name server is a shared one,
and one rank stalls for 25 s at the end of MPI_Init."""
from rig import *

where = folder()
late = {1: {"LD_PRELOAD": f"{layer('mpich')}:{shim(HERE / 'late_rank.c')}"}}
steps = "open,0,world,wc,rst write,0,a,0,8 close,0"
job = Mpi("mpich", 2, where, steps, launcher=name_server(), each=late, SHEAF_EVERY_RANK=1).wait(90)
verdict(job.is_clean and runs(where / "rst") == "a16", f"the job: {job}, and it said {job.notices[:1]}")
