#!/usr/bin/python3
"""Promise 49: a file that lacks a write is never committed. A model opens its last save to update it, and calls ncmpi_abort while one rank
has a write pending, which PnetCDF drops. With nothing pending, or only a read, that abort is a close, however PnetCDF is linked."""
from hdf5_endings import HERE, ROUTES, SCRATCH, Run, compiled, require, verdict

SOURCE = f"""
#include <pnetcdf.h>
#define ncmpi_create(comm, path, mode, hints, file) ncmpi_open(comm, path, NC_WRITE, hints, file)
#define ncmpi_def_dim(file, name, length, id) ncmpi_inq_dimid(file, name, id)
#define ncmpi_def_var(file, name, type, rank, dimensions, id) ncmpi_inq_varid(file, name, id)
#define ncmpi_enddef(file) (void)0
#define ncmpi_close(file) ncmpi_abort(file)
#include "{HERE}/pnetcdf_pending.c"
"""
saver = compiled(HERE / "pnetcdf_pending.c", "-lpnetcdf", cc="mpicc.openmpi")
DUE = {"write": "1 1", "independent": "1 1", "whole": "2 2", "read": "2 2"}


def restart(updater, prefix, pending):
    saves = Run(saver, prefix, name="restart.nc")
    require(saves.job(1, "whole").process.returncode == 0, "the first save failed")
    saves.program = updater
    saves.job(2, pending, SHEAF_UPDATES=saves.name)
    saves.program = saver
    return saves.job(0, "").out().strip()


wrong = {}
for linking, library in {"shared": "-lpnetcdf", "static": "-l:libpnetcdf.a"}.items():
    source = SCRATCH / f"{linking}.c"
    source.write_text(SOURCE)
    updater = compiled(source, library, cc="mpicc.openmpi")
    for route, prefix in ROUTES.items():
        wrong |= {(linking, route, how): found for how, due in DUE.items() if (found := restart(updater, prefix, how)) != due}
verdict(not wrong, f"after a whole save of 1 1 and an update to 2 2, these restarts were wrong: {wrong}")
