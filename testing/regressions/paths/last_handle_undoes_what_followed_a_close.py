#!/usr/bin/python3
"""Promises 50 and 54. A job saves a file with two names, and its close succeeds. It still has a handle that only reads. It makes the file
private, and opens a descriptor. Then it closes the reader, and writes through the descriptor. Both changes must stay, as without the layer."""
from rig import *

STEPS = ("open,0,world,w,rst open,1,world,r,rst write,0,a,0,8 close,0 0/sh,chmod${IFS}600${IFS}rst 0/fopen,0,rst barrier "
         "close,1 0/fput,0,b,0,4 0/fclose,0")
for sheaf in [False, True]:
    where = folder(rst=b"o" * 16)
    (where / "rst").chmod(0o644)
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 2, where, STEPS, sheaf).wait()
    require(job.is_clean, f"the job: {job}")
    found = (runs(where / "rst"), f"{(where / 'rst').stat().st_mode & 0o777:o}")
    require(sheaf or found == ("b4a12", "600"), f"MPI alone: {found}")
verdict(found == ("b4a12", "600"), f"the file and its mode are {found}")
