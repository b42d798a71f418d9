#!/usr/bin/python3
"""Promise 143: ncmpi_abort of a new file leaves the previous version. A model gives its save up after ncmpi_enddef, while one rank
has a write pending. PnetCDF drops that. With CONTROL=1 the model calls ncmpi_close instead."""

import os

from hdf5_endings import HERE, ROUTES, SCRATCH, Run, compiled, require, verdict

source = SCRATCH / "aborting.c"
source.write_text(
    f'#include <pnetcdf.h>\n#define ncmpi_close(file) (ncmpi_abort(file), NC_EPENDING)\n#include "{HERE}/pnetcdf_pending.c"\n'
)
closing, aborting = (compiled(it, "-lpnetcdf", cc="mpicc.openmpi") for it in (HERE / "pnetcdf_pending.c", source))


def restart(prefix):
    saves = Run(closing, prefix, name="restart.nc")
    require(saves.job(1, "whole").process.returncode == 0, "the first save failed")
    saves.program = closing if os.environ.get("CONTROL") else aborting
    require(saves.job(2, "write").process.returncode == 0, "the second job failed")
    return saves.job(0, "").out().strip()


found = {route: restart(prefix) for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {"1 1"}, f"the last whole save was 1 1, and the restart read {found}")
