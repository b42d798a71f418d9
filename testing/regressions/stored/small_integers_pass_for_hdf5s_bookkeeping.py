#!/usr/bin/python3
"""Promise 90: HDF5's own close of an unflushed file commits nothing. After a whole save of ones, an exit handler writes one of the two
fields, and finalizes without a flush or a close. Its cells are 20, as a step's number or a class of land may be. CONTROL=1 writes 21."""
import os

from hdf5_endings import ROUTES, Run, hdf5_program, judge

program = hdf5_program("hdf5_last_steps.c")


def restart(prefix):
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize")
    saves.job(21 if os.environ.get("CONTROL") else 20, "open later exit0 a finalize")
    return saves.last_whole()


judge({route: restart(prefix) for route, prefix in ROUTES.items()})
