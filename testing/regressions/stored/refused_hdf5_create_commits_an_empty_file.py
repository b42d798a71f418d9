#!/usr/bin/python3
"""Promises 48 and 56: the previous file stays whole, also if it was opened to be truncated. H5Fcreate fails, since HDF5 refuses its
settings, and the job calls MPI_Abort. The restart must read the previous save. In the control it aborts after an H5Fcreate that succeeds."""
from steps import *

program = hdf5_program("hdf5_refused.c")


def restart_after(prefix, ending):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for how, value, status in ("save", 1, 0), (ending, 2, 3), ("show", 0, 0):
        with Launch(store, [program, f"{prefix}restart.h5", how, value], 2, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and job.process.returncode == status, f"{how} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    return found


routes = {"stored": "sheaf:", "ordinary": ""}
found = {route: restart_after(prefix, "refused") for route, prefix in routes.items()}
require(all(restart_after(prefix, "abort") == "1" for prefix in routes.values()), f"the control went wrong, and the case itself has {found}")
verdict(set(found.values()) == {"1"}, f"the restart, which must read 1, has {found}")
