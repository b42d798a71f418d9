#!/usr/bin/python3
"""Promise 90, and docs/mpiio.md: HDF5's own close commits only after the program's H5Fflush. After a whole save of ones, a model writes
one of two fields, closes a second id of the file, and stops. HDF5 syncs by itself in that close. CONTROL=1 has no second id."""
import os

from hdf5_endings import ROUTES, Run, hdf5_program, judge

program = hdf5_program("hdf5_second_id.c")


def restart(prefix):
    saves = Run(program, prefix)
    saves.job(1, "create a b close")
    saves.job(2, "create a" if os.environ.get("CONTROL") else "create a reopen")
    return saves.last_whole("show close")


judge({route: restart(prefix) for route, prefix in ROUTES.items()})
