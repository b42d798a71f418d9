#!/usr/bin/python3
"""Promise 61. A job creates a stored file and keeps it open. The close of another handle, with MPI_MODE_DELETE_ON_CLOSE, deletes it.
The file that the job creates next must not have the deleted one's bytes. The controls are a plain file, and MPI_File_delete."""
from steps import *


def case(store, path, how, mpi):
    with Launch(store, [compiled(HERE / "temporary.c", cc=f"mpicc.{mpi}"), path, how], 2, mpi) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return exported(store, "f") if store.env else runs((job.dir / path).read_bytes())


require(case(Plain, "f", "reader", "mpich") == case(Plain, "f", "writer", "mpich") == "c*4", "the control on a plain file went wrong")
found = {}
for mpi in MPIEXEC:
    require(case(Folder(), "sheaf:f", "delete", mpi) == "c*4", "the control with MPI_File_delete went wrong")
    found |= {f"{how} under {mpi}": case(Folder(), "sheaf:f", how, mpi) for how in ["reader", "writer"]}
verdict(set(found.values()) == {"c*4"}, f"the new file should be c*4, and is {found}")
