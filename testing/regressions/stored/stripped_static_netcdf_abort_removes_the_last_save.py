#!/usr/bin/python3
"""Promise 90. A stripped program with a static netCDF creates a file over a whole save, and backs out with nc_abort. The save must stay."""
from hdf5_endings import ROUTES, Run, hdf5_program, judge, require, run

saver, aborter = hdf5_program("hdf5_last_steps.c"), hdf5_program("nameless_netcdf.c", linking="static")
run("strip", aborter)


def restart(prefix):
    saves = Run(saver, prefix)
    saves.job(1, "create a b close finalize")
    saves.program = aborter
    require("created" in saves.job(2, "").out(), "the file was not created")
    saves.program = saver
    return saves.job(0, "show finalize").out().strip()


judge({route: restart(prefix) for route, prefix in ROUTES.items()})
