#!/usr/bin/python3
"""Promise 47: a close that succeeds on any rank has committed. An H5Fcreate of another file fails, and the program's handler for HDF5's
errors closes a save that is complete. Some of its ranks have written nothing. In the control it is closed after that call."""
from steps import *

program = hdf5_program("hdf5_error_handler.c")


def outcome(prefix, closing):
    """What the ranks said of their close, and what a restart reads."""
    store, where, said = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH)), []
    for how, value in ("after", 1), (closing, 2), ("show", 0):
        with Launch(store, [program, f"{prefix}restart.h5", how, value], 8, cwd=where, SHEAF_PATHS=where) as job:
            said.append(sorted(job.out().split()) if job.ends(40) else ["hangs"])
    return said[1] + said[2]


routes, wanted = {"stored": "sheaf:", "ordinary": ""}, ["closed"] * 8 + ["2"]
require(all(outcome(prefix, "after") == wanted for prefix in routes.values()), "the control went wrong")
found = {route: outcome(prefix, "inside") for route, prefix in routes.items()}
verdict(all(it == wanted for it in found.values()), f"the closes, and the restart, which must read 2: {found}")
