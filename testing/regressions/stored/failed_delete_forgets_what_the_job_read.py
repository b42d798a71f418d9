#!/usr/bin/python3
"""Promise 43: the first save inherits from what the job read in SHEAF_FROM, or gets EXPIRED. A job reads the file there, and tries to delete it,
which fails. The other run saves again. The job opens the file without MPI_MODE_CREATE, and updates it. The control deletes nothing."""
from steps import *


def case(mpi, delete):
    other = Folder()
    take(other, ["open a world new sheaf:f", "write_all a 0+ 1000 o", "close a"], mpi=mpi)
    own = Folder(SHEAF_FROM=str(other.dir))
    with Steps(own, ["open r world read sheaf:f", "read_all r 0 8", "close r", "meet", *delete, "pause read",
                     "open a world old sheaf:f", "write_all a 0+ 4 n", "close a"], mpi=mpi) as job:
        job.reach("read")
        take(other, ["open a world new sheaf:f", "write_all a 0+ 1000 x", "close a"], mpi=mpi)
        job.go("read")
        job.finish()
    return exported(own, "f")


require(case("mpich", []) == "n*8 o*1992", "the control went wrong")
found = {mpi: case(mpi, ["0: delete sheaf:f"]) for mpi in MPIEXEC}
verdict(set(found.values()) <= {"n*8 o*1992", None}, f"the job read o, and its checkpoint has {found}")
