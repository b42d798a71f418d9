#!/usr/bin/python3
"""Promise 50. A job writes and syncs a file with two names, deletes the name by which it has it open, and begins a new file there. While both are open,
it uses the old file by its other name, and opens the new one again. All must go as it does without the layer, in either order of the closes."""
from rig import *

STEPS = ("open,0,world,w,rst write,0,a,0,4 sync,0 barrier 0/delete,rst barrier open,1,world,wc,rst write,1,b,0,4 sync,1 "
         "open,2,world,w,latest get,2,0,16 barrier write,2,c,8,2 open,3,world,r,rst get,3,0,8 close,3")


def outcome(closes, sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 2, where, f"{STEPS} {closes}", sheaf).wait(200)
    return job.errors, job.outcomes("get"), {name: (where / name).is_file() and runs(where / name) for name in listing(where, marks=True)}


both = [(outcome(closes, True), outcome(closes, False)) for closes in ["close,0 close,2 close,1", "close,1 close,2 close,0"]]
require(not any(plain[0] for _, plain in both), "MPI alone went wrong")
wrong = [f"{found}, and not {plain}" for found, plain in both if found != plain]
verdict(not wrong, f"the errors, what was read, and the names: {wrong}")
