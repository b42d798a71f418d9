#!/usr/bin/python3
"""Promise 50, and: a close that succeeds has kept what was written. A job writes and syncs a file with two names, and deletes the name by which it has it open.
Before it closes that handle, it reads by the other name, or writes by it. All must go as it does without the layer."""
from rig import *

FIRST = "open,0,world,w,rst write,0,a,0,4 0/delete,rst sync,0 barrier "
CASES = {"read": "open,1,world,r,latest get,1,0,16", "write": "open,1,world,w,latest write,1,b,8,4"}


def outcome(steps, sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 2, where, f"{FIRST}{steps} close,1 close,0", sheaf).wait()
    return job.errors, job.outcomes("get"), runs(where / "latest")


both = {case: (outcome(steps, True), outcome(steps, False)) for case, steps in CASES.items()}
require(not any(plain[0] for _, plain in both.values()), "MPI alone went wrong")
wrong = [f"{case}: {found}, and not {plain}" for case, (found, plain) in both.items() if found != plain]
verdict(not wrong, f"the errors, what was read, and the other name: {wrong}")
