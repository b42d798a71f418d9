#!/usr/bin/python3
"""A limit of promise 26. SHEAF_EVERY_RANK=1 reaches only rank 0, and the only name server is a shared one. MPI has no way to leave a meeting,
so the layer may end the job. It must then name the setting, and leave the file as it was."""
from rig import *

where, each = folder(rst=b"o" * 16), {0: {"SHEAF_EVERY_RANK": 1}}
job = Mpi("mpich", 2, where, "sum open,0,world,w,rst write,0,a,0,8 close,0", launcher=name_server(), each=each, SHEAF_LATENESS=2).wait()
has_run = job.is_clean and job.outcomes("sum") == ["=2"] * 2 and runs(where / "rst") == "a16"
has_ended = not job.hung and job.process.returncode != 0 and "SHEAF_EVERY_RANK" in job.err and runs(where / "rst") == "o16"
verdict(has_run or has_ended, f"the job: {job}, the file is {runs(where / 'rst')}, and it said {job.notices[:1]}")
