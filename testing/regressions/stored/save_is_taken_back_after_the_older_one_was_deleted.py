#!/usr/bin/python3
"""Promise 47. A model ends a whole save with H5close, deletes the save before, and later exits with an error. A restart must find one of
the two."""
from hdf5_endings import ROUTES, Run, hdf5_program, require, verdict

program = hdf5_program("hdf5_last_steps.c")


def left(prefix, ending):
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize", "1.h5")
    saves.job(2, f"create a b shut drop meet finalize {ending}", "2.h5", OLDER=f"{prefix}1.h5")
    return [saves.job(0, "show finalize", name).out().strip() for name in ["1.h5", "2.h5"]]


control = left("", "exit0")
require(control == ["", "2 2"], f"a job that ends well leaves {control}")
lost = [route for route, prefix in ROUTES.items() if not any(left(prefix, "exit2"))]
verdict(not lost, f"the routes on which a restart finds neither save: {lost}")
