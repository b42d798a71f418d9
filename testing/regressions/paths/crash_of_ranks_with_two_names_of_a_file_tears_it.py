#!/usr/bin/python3
"""Promise 48. Two ranks open one file together by two hard links. Only the second writes, and the job dies. The restart must be told, and
its command must bring the last save back. If the two names are two files, no one copy can serve, and the open must fail."""
from in_place import linked, move_copy_back
from rig import Mpi, folder, require, runs, verdict

STEPS = "0/open,0,world,w,rst 1/open,0,world,w,latest 1/put,0,a,0,8 barrier crash"
job = Mpi("mpich", 2, one := linked(), STEPS).wait(100)
require(job.outcomes("put") == ["ok"], f"the job: {job}")
move_copy_back(one)
job = Mpi("mpich", 2, two := folder(rst=b"o" * 16, latest=b"o" * 16), STEPS).wait(100)
found = runs(one / "rst"), job.outcomes("open"), runs(two / "latest")
# The class is MPI_ERR_BAD_FILE, for which the steps have no name.
is_right = found == ("o16", ["ERR_OTHER"] * 2, "o16") and "name another file" in job.err
verdict(is_right, f"the linked file, and with two files the opens and the second file: {found}")
