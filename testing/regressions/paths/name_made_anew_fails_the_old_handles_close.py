#!/usr/bin/python3
"""Promise 50. A job writes and syncs a file with two names, and deletes the name by which it has it open. It saves a new file under that name,
and then closes the first handle. That close must succeed, and the other name must have its bytes, as without the layer."""
from rig import *

STEPS = "open,0,world,w,rst write,0,a,0,4 0/delete,rst sync,0 barrier open,1,world,wc,rst write,1,b,0,4 close,1 close,0"


def outcome(sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    return Mpi("mpich", 2, where, STEPS, sheaf).wait().errors, runs(where / "latest")


found, plain = outcome(True), outcome(False)
require(not plain[0], "MPI alone went wrong")
verdict(found == plain, f"the errors, and the other name: {found}, and not {plain}")
