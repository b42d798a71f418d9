#!/usr/bin/python3
"""Promise 50. One rank opens a scratch file that its close is to delete. Another opens it, writes and closes, and the first reads
and closes. The same job must run a second time. With CONTROL=1 the first rank deletes the file after its close."""
import os

from rig import Mpi, folder, require, verdict

mode, ending = ("wc", "0/delete,tmp") if os.environ.get("CONTROL") else ("wcd", "")
STEPS = f"0/open,0,self,{mode},tmp barrier 1/open,0,self,w,tmp 1/put,0,a,0,8 1/close,0 barrier 0/sync,0 0/get,0,0,8 0/close,0 {ending}"
wrong = []
for flavour in "mpich", "ompio":
    where = folder()
    first = Mpi(flavour, 2, where, STEPS).wait(100)
    require(first.is_clean and first.outcomes("get") == ["=a8"] and not (where / "tmp").exists(), f"the first job: {first}")
    second = Mpi(flavour, 2, where, STEPS).wait(100)
    if not second.is_clean:
        wrong.append(f"{flavour}: {second}")
verdict(not wrong, f"the second job failed: {wrong}" if wrong else "the job ran twice")
