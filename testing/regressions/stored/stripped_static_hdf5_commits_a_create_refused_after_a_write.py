#!/usr/bin/python3
"""Promise 90: a refused create commits nothing. As `hdf5_create_refused_after_a_write_replaces_the_last_save`, with a static HDF5 in a
stripped program. In the control the second save succeeds."""
from hdf5_endings import ROUTES, Run, hdf5_program, require, run, verdict

program = hdf5_program("hdf5_refused_late.c", linking="static")
run("strip", program)


def restart(prefix, ending):
    saves = Run(program, prefix)
    saves.job("save", "1")
    saves.job(ending, "2")
    return saves.job("show", "0").out().strip()


require(all(restart(prefix, "save") == "2" for prefix in ROUTES.values()), "the control went wrong")
found = {route: restart(prefix, "refused") for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {"1"}, f"the restart, which must read 1, has {found}")
