#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5, all ranks meet an
error. They call MPI_Finalize and then exit(2), or they exit with status 0, as Fortran's STOP "text" does."""
from hdf5_endings import *

program = build("-shlib")
judge({f"{ending}, {route}": restart_after(program, ending, prefix) for ending in ("finalize", "stop") for route, prefix in ROUTES.items()})
