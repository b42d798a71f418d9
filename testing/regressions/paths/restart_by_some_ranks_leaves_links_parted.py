#!/usr/bin/python3
"""Promise 13. One rank of two updates a file that has a second hard link, and is killed. The copy is moved back,
and the restart saves it in the same way."""
import os

from in_place import move_copy_back
from rig import Mpi, folder, require, runs, verdict

where = folder(rst=b"o" * 16)
os.link(where / "rst", where / "latest")
for steps in ["0/put,0,x,0,8 barrier crash", "0/put,0,a,0,16 0/close,0"]:
    job = Mpi("mpich", 2, where, f"0/open,0,self,w,rst {steps}").wait()
    if "crash" in steps:
        move_copy_back(where)
require(job.is_clean, f"the restart: {job}")
found = [runs(where / name) for name in ["rst", "latest"]]
verdict(found == ["a16"] * 2, f"the names have {found}")
