#!/usr/bin/python3
"""Rows 5 and 57: one rank's bad argument, such as another file, fails the call on all. A model has a restart file for each rank, and
opens them on MPI_COMM_WORLD. MPI forbids that, but both MPIs give each rank its own file. With `sheaf:` the open fails. Under SHEAF_FILES
it succeeds, and every rank reads rank 0's file. CONTROL=1 opens them on MPI_COMM_SELF."""
import os

from steps import HERE, Folder, Launch, Plain, compiled, require, verdict

RIGHT, REFUSED = "10 11", "-1 -1"


def restarted(mpi, folder, store):
    program = compiled(HERE / "own_file_of_each_rank.c", cc=f"mpicc.{mpi}")
    for step in "save", "restart":
        with Launch(store, [program, step, *["apart"] * bool(os.environ.get("CONTROL"))], 2, mpi, cwd=folder.dir) as job:
            require(job.ends() and job.process.returncode == 0, f"the {step} failed: {job.err()[-300:]}")
    return job.out().strip()


found = {}
for mpi in "openmpi", "mpich":
    require(restarted(mpi, Folder(), Plain()) == RIGHT, f"it is wrong under plain {mpi}")
    folder = Folder(SHEAF_FILES="rst.*")
    found[mpi] = restarted(mpi, folder, folder)
verdict(set(found.values()) <= {RIGHT, REFUSED}, f"the ranks have saved {RIGHT}, and read {found}")
