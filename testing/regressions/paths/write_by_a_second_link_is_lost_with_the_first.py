#!/usr/bin/python3
"""Promise 50, and: when a close succeeds, what was written has the file's name. A job opens a file by both of its hard links, and closes
the first. It deletes that name, writes by the other, and closes. In a second case, a handle that deletes on close takes the first name away.
The name that is left must have the bytes, as it has without the layer."""
from rig import *

CASES = ["open,0,world,w,rst open,1,world,w,latest close,0 0/delete,rst barrier write,1,a,0,8 sync,1 close,1",
         "open,0,world,w,rst write,0,a,0,8 open,1,world,rd,rst close,1 close,0"]


def outcome(steps, sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    return Mpi("mpich", 2, where, steps, sheaf).wait().errors, runs(where / "latest")


require(all(outcome(steps, False) == ([], "a16") for steps in CASES), "MPI alone went wrong")
found = [outcome(steps, True) for steps in CASES]
verdict(found == [([], "a16")] * 2, f"the errors, and the name that is left: {found}")
