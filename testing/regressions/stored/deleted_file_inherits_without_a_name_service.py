#!/usr/bin/python3
"""docs/mpiio.md: a file that a job deletes under SHEAF_FROM, and then creates, begins empty. Here MPICH's name service is a shared one, so the
job has no name until its first open. In the control it has its own. The file may also be created by a rank that has not deleted it,
and changed by one that has not read it."""
from steps import *

STEPS = ["0: delete sheaf:f", "meet", "open a world new sheaf:f", "write_all a 0+ 4 n", "close a"]
BY_ANOTHER = ["open g world new plain", "close g", "1: open a self new sheaf:f", "1: write a 0 16 n", "1: close a"]
other = Folder(SHEAF_KEEP="2")


def save(letter):
    take(other, ["open a world new sheaf:f", f"write_all a 0+ 1000 {letter}", "close a"], mpi="mpich")


def case(steps=STEPS):
    own = Folder(SHEAF_FROM=str(other.dir))
    take(own, steps, ranks=4, mpi="mpich")
    return exported(own, "f")


def after_a_read():
    own = Folder(SHEAF_FROM=str(other.dir))
    with Steps(own, ["0: open r self read sheaf:f", "0: read r 0 8", "0: close r", "pause read", *BY_ANOTHER], mpi="mpich") as job:
        job.reach("read")
        save("p")
        job.go("read"), job.finish()
    return exported(own, "f")


save("o")
require(case() == "n*16", "the control went wrong")
MPIEXEC["mpich"] += name_server()
found = [case() for _ in range(8)] + [case([*STEPS[:2], *BY_ANOTHER])]
changed = after_a_read()
verdict(set(found) == {"n*16"} and changed == "n*16 o*1984", f"the new files have {found}, and the one that was read as o has {changed}")
