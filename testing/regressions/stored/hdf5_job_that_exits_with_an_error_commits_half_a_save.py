#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5, all ranks meet an
error and call exit(2), with no H5Fclose and no MPI_Finalize. The restart must read the previous save. In the control they are killed."""
from hdf5_endings import *

program = build("-shlib")
require(all(restart_after(program, "kill", prefix) == "1 1" for prefix in ROUTES.values()), "the control went wrong")
judge({route: restart_after(program, "exit", prefix) for route, prefix in ROUTES.items()})
