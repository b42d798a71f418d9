#!/usr/bin/python3
"""Promise 12: until a close the previous file stays whole, in its copy. A job has a descriptor of a file by its second hard link. It opens
the file with MPI-IO, writes through the descriptor, and dies."""
import os

from in_place import move_copy_back
from rig import Mpi, folder, require, runs, verdict

where = folder(rst=b"o" * 16)
os.link(where / "rst", where / "latest")
job = Mpi("mpich", 1, where, "fopen,0,latest open,0,world,w,rst fput,0,x,0,8 crash").wait()
require(job.outcomes("fput") == ["ok"], f"the job: {job}")
move_copy_back(where)
verdict(runs(where / "rst") == "o16", f"with the copy moved back, the file is {runs(where / 'rst')}")
