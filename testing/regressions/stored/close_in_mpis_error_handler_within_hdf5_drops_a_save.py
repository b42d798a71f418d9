#!/usr/bin/python3
"""Promise 47: a close that succeeds has committed. An H5Fcreate fails in MPI_File_open, and the program's handler for MPI's errors closes
another file, which is complete and is not HDF5's. In the control it is closed after that call."""
from steps import *

program = hdf5_program("mpi_error_handler.c")


def outcome(prefix, closing):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    with Launch(store, [program, f"{prefix}restart", closing], 2, cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends(), "the job did not end")
        return job.process.returncode, exported(store, "restart") if prefix else runs(read_or_empty(where / "restart").encode())


require(all(outcome(prefix, "after") == (0, "a*1") for prefix in ["sheaf:", ""]), "the control went wrong")
found = {prefix: outcome(prefix, "inside") for prefix in ["sheaf:", ""]}
verdict(set(found.values()) == {(0, "a*1")}, f"the job's status, which is 0 if all closes succeed, and the file: {found}")
