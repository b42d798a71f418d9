#!/usr/bin/python3
"""Promise 12. A job opens a file, unlinks it, and creates a new one of that name. It writes through the old handle, and
then through the new one. If the new one's close succeeds, its bytes must have the name."""
from rig import *

STEPS = "fopen,0,rst open,0,world,w,rst 0/sh,rm${IFS}rst barrier open,1,world,wc,rst write,0,x,0,8 write,1,a,0,8 close,0 close,1"
wrong = []
for flavour, sheaf in itertools.product(["mpich", "ompio"], [False, True]):
    where = folder(rst=b"o" * 16)
    job = Mpi(flavour, 2, where, STEPS, sheaf=sheaf).wait()
    require(sheaf or (job.is_clean and runs(where / "rst") == "a16"), f"{flavour} alone: {job}")
    if job.is_clean and runs(where / "rst") != "a16":
        wrong.append(f"{flavour}: every call succeeded, and the name has {runs(where / 'rst')}, after {job.notices}")
verdict(not wrong, "; ".join(wrong) or "the new file has its bytes")
