#!/usr/bin/python3
"""Promises 48 and 56: the previous file stays whole, also if it was opened to be truncated. H5Fcreate refuses its settings. HDF5 is
linked statically, and the program has been stripped of its symbols. In the control it still has them."""
from steps import *

program = hdf5_program("hdf5_refused.c", linking="static")


def restart(prefix):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for how, value, status in ("save", 1, 0), ("refused", 2, 3), ("show", 0, 0):
        with Launch(store, [program, f"{prefix}restart.h5", how, value], 2, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and job.process.returncode == status, f"{how} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    return found


routes = {"stored": "sheaf:", "ordinary": ""}
require(all(restart(prefix) == "1" for prefix in routes.values()), "the control went wrong")
run("strip", program)
found = {route: restart(prefix) for route, prefix in routes.items()}
verdict(set(found.values()) == {"1"}, f"the restart, which must read 1, has {found}")
