#!/usr/bin/python3
"""Promise 50. Under the usual `ulimit -n` of 1,024, a job has 600 files open at once, each in a folder of its own, as an ensemble's members are.
Every call must succeed. The controls are MPI alone, and 600 files in one folder."""
from rig import *

COUNT = 600


def failures(is_spread, sheaf=True):
    where = folder()
    paths = [f"member{index * is_spread}/f{index}" for index in range(COUNT)]
    for path in paths:
        (where / path).parent.mkdir(exist_ok=True)
    limited = ["sh", "-c", 'ulimit -n 1024; exec "$@"', "sh", program("mpich", "steps.c")]
    job = Mpi("mpich", 1, where, [*limited, *(f"open,0,world,wc,{path}" for path in paths)], sheaf).wait(120)
    require(len(job.outcomes("open")) == COUNT, f"the job: {job}")
    return len(job.errors)


require(failures(True, sheaf=False) == failures(False) == 0, "a control went wrong")
found = failures(True)
verdict(found == 0, f"{found} of {COUNT} opens failed")
