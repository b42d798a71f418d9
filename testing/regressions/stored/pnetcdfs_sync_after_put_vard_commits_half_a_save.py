#!/usr/bin/python3
"""docs/mpiio.md: a file that is open at MPI_Finalize needs an ncmpi_sync, and the syncs of NC_SHARE do not count. After a whole save of
ones, a model writes one of two variables with ncmpi_put_vard_all, and stops. CONTROL=1 writes it with ncmpi_put_var_int_all."""
import os

from hdf5_endings import HERE, ROUTES, Run, judge
from kit import compiled, require

program = compiled(HERE / "pnetcdf_vard.c", "-lpnetcdf", cc="mpicc.openmpi")


def restart(prefix):
    saves = Run(program, prefix)
    for value, how in (1, "whole"), (2, "var" if os.environ.get("CONTROL") else "vard"), (0, "show"):
        job = saves.job(value, how)
        require(job.process.returncode == 0, f"{how} went wrong: {job.err()[-300:]}")
    return job.out().strip()


judge({route: restart(prefix) for route, prefix in ROUTES.items()})
