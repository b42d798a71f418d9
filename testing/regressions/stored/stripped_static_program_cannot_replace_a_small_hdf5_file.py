#!/usr/bin/python3
"""A right program must work. A stripped static one that also links netCDF saves a small, whole HDF5 file over the last. That must not
pass for nc_abort."""
import shutil

from hdf5_endings import ROUTES, Run, hdf5_program, require, run, verdict

named = hdf5_program("small_hdf5_beside_netcdf.c", linking="static")
stripped = shutil.copy(named, f"{named}.stripped")
run("strip", stripped)
DUE = ["1", "2", "2"]


def two_saves_and_a_restart(program, prefix):
    saves = Run(program, prefix)
    return [saves.job(value, "").out().strip() for value in (1, 2, 0)]


control = two_saves_and_a_restart(named, "")
require(control == DUE, f"with its symbols: {control}")
found = {route: two_saves_and_a_restart(stripped, prefix) for route, prefix in ROUTES.items()}
verdict(all(it == DUE for it in found.values()), f"two small saves and a restart gave {found}")
