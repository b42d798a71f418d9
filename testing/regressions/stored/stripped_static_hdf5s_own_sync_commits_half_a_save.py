#!/usr/bin/python3
"""Promises 90 and 59, in a stripped program with a static HDF5. After a whole save of ones, a model writes one of two fields, closes a
second id of the file, and stops. HDF5 syncs by itself in that close, which must commit nothing. A whole save that the program has
flushed must count."""
from hdf5_endings import ROUTES, Run, hdf5_program, run, verdict

program = hdf5_program("hdf5_second_id.c", linking="static")
flusher = hdf5_program("hdf5_last_steps.c", linking="static")
run("strip", program, flusher)


def restart(model, prefix, steps, end):
    saves = Run(model, prefix)
    saves.job(1, f"create a b close {end}")
    saves.job(2, f"{steps} {end}")
    return saves.job(0, f"show close {end}").out().strip()


found = {route: (restart(program, prefix, "create a reopen", ""), restart(flusher, prefix, "create a b flush", "finalize"))
         for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {("1 1", "2 2")}, f"the restarts after HDF5's sync and after the program's read {found}")
