#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5, all ranks meet an
error and call exit(2), with no H5Fclose and no MPI_Finalize. The restart must read the previous save. In the control they are killed."""
from steps import *

program = compiled(HERE / "hdf5_ending.c", *run("pkg-config", "--cflags", "--libs", "hdf5-openmpi").split(), cc="mpicc.openmpi")


def restart_after(ending, prefix):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for value, how in (1, "close"), (2, ending), (0, "close"):
        with Launch(store, [program, f"{prefix}restart.h5", value, how], 2, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (job.process.returncode == 0) == (how == "close"), f"{how} went wrong: {job.err()[-300:]}")
            if how == "exit" and job.process.returncode != 2:
                return f"exit status {job.process.returncode}"
            found = job.out().strip()
    return found


ROUTES = {"stored": "sheaf:", "ordinary": ""}
require(all(restart_after("kill", prefix) == "1 1" for prefix in ROUTES.values()), "the control went wrong")
found = {route: restart_after("exit", prefix) for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {"1 1"}, f"the two fields at the restart, which the last whole save left as 1 1: {found}")
