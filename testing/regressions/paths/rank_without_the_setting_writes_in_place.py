#!/usr/bin/python3
"""Promise 12: "Until then the previous file stays whole." SHEAF_PATHS reaches only rank 0. Rank 1 follows it in a common open,
and then opens the file by itself, spelling the path differently. It writes, and the job dies."""
from rig import *

where = folder(rst=b"o" * 16)
steps = "open,0,world,w,rst write,0,a,0,4 1/open,1,self,w,./rst 1/put,1,b,8,8 barrier crash"
job = Mpi("mpich", 2, where, steps, each={1: {"SHEAF_PATHS": ""}}).wait()
require(job.outcomes("put") == ["ok"] and not job.hung, f"the job: {job}")
verdict(runs(where / "rst") == "o16", f"after the crash the file is {runs(where / 'rst')}")
