#!/usr/bin/python3
"""Promise 13. A job writes a file, and is killed. The next job opens the dead job's draft for
reading, and then the file for writing, in order to salvage it. It must read what the dead job wrote."""
from rig import *

wrong = []
for flavour in ["mpich", "ompio"]:
    where = folder(rst=b"o" * 16)
    Mpi(flavour, 2, where, "open,0,world,w,rst write,0,x,0,8 sync,0 barrier crash").wait()
    draft, = (where / "sheaf-incomplete").glob("rst.*")
    job = Mpi(flavour, 2, where, f"open,1,world,r,{draft} 0/get,1,0,16 barrier open,0,world,w,rst 0/get,1,0,16 close,0 close,1").wait()
    require(job.is_clean, f"{flavour}: {job}")
    if job.outcomes("get") != ["=x16"] * 2:
        wrong.append(f"{flavour}: before and after the file's open, the draft reads as {job.outcomes('get')}")
verdict(not wrong, "; ".join(wrong) or "the draft read as the dead job left it")
