#!/usr/bin/python3
"""docs/mpiio.md: a file that a job deletes under SHEAF_FROM, and then creates, begins empty. Here MPICH's name service is a shared one, so the
job has no name until its first open. In the control it has its own."""
from steps import *

STEPS = ["0: delete sheaf:f", "meet", "open a world new sheaf:f", "write_all a 0+ 4 n", "close a"]
other = Folder()
take(other, ["open a world new sheaf:f", "write_all a 0+ 1000 o", "close a"], mpi="mpich")


def case():
    own = Folder(SHEAF_FROM=str(other.dir))
    take(own, STEPS, ranks=4, mpi="mpich")
    return exported(own, "f")


require(case() == "n*16", "the control went wrong")
MPIEXEC["mpich"] += name_server()
found = [case() for _ in range(8)]
verdict(set(found) == {"n*16"}, f"the new files have {found}")
