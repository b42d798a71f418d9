#!/usr/bin/python3
"""Promise 90: HDF5's own close of an unsynced file at the program's end commits nothing. Half way through a save, all ranks meet an error
and shut their libraries down: H5close, MPI_Finalize and exit(2). They never close the file. CONTROL=1 leaves H5close out."""
import os

from hdf5_endings import ROUTES, build, judge, restart_after
from steps import SCRATCH

header = SCRATCH / "shut_down.h"
header.write_text("" if os.environ.get("CONTROL") else "#include <hdf5.h>\n#define MPI_Finalize() (H5close(), MPI_Finalize())\n")
program = build("-shlib", f"-include{header}")
judge({route: restart_after(program, "finalize", prefix) for route, prefix in ROUTES.items()})
