#!/usr/bin/python3
"""Promises 48 and 56: after an exit with an error, a file that is left to H5close in an exit handler is not committed. Here the program
registers that handler after it has created the file. In the control it does so before."""
from steps import *

program = hdf5_program("hdf5_refused.c")


def restart_after(prefix, ending):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for how, value, status in ("save", 1, 0), (ending, 2, 2), ("show", 0, 0):
        with Launch(store, [program, f"{prefix}restart.h5", how, value], 2, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and job.process.returncode == status, f"{how} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    return found


routes = {"stored": "sheaf:", "ordinary": ""}
found = {route: restart_after(prefix, "late") for route, prefix in routes.items()}
require(all(restart_after(prefix, "early") == "1" for prefix in routes.values()), f"the control went wrong, and the case itself has {found}")
verdict(set(found.values()) == {"1"}, f"the restart, which must read 1, has {found}")
