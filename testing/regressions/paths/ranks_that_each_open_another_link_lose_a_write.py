#!/usr/bin/python3
"""Promise 50. Two ranks open a file, each by itself and by another of its hard links. Each must read what the other has synced, and both
writes must stay. It guards against a fix that was tried: see journal/bugs/paths-crash-parts-links.md."""
from rig import *

STEPS = ("0/open,0,self,w,rst 0/put,0,a,0,4 0/sync,0 barrier 1/open,0,self,w,latest 1/get,0,0,16 1/put,0,b,8,4 barrier "
         "0/close,0 barrier 1/close,0")


def outcome(sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 2, where, STEPS, sheaf).wait(200)
    return job.errors, job.outcomes("get"), [runs(where / name) for name in ["rst", "latest"]]


found, plain = outcome(True), outcome(False)
require(not plain[0], "MPI alone went wrong")
verdict(found == plain, f"the errors, what was read, and the names: {found}; without the layer: {plain}")
