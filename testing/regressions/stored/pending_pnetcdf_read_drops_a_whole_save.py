#!/usr/bin/python3
"""A save must be there if it would be without Sheaf. All of a model's writes have ended at its ncmpi_close, which cancels only a read."""
from hdf5_endings import HERE, ROUTES, Run, compiled, require, verdict

program = compiled(HERE / "pnetcdf_pending_read.c", "-lpnetcdf", cc="mpicc.openmpi")


def restart(prefix, how):
    saves = Run(program, prefix, name="restart.nc")
    saves.job(1, "")
    saves.job(2, how)
    return saves.job(0, "").out().strip()


require(restart("", "") == "2", "a save with no pending read is lost too")
found = {route: restart(prefix, "forget") for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {"2"}, f"after a whole save of 2 with a read pending, the restart read {found}")
