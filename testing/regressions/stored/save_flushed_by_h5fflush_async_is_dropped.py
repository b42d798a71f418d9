#!/usr/bin/python3
"""Promise 50. A model writes a whole save, flushes it by H5Fflush_async, which with H5ES_NONE returns only once that is done,
and leaves the close to MPI_Finalize. The restart must read that save. With CONTROL=1 it calls H5Fflush."""
import os

from hdf5_endings import ROUTES, Run
from steps import HERE, SCRATCH, compiled, fixture, require, verdict

HDF5 = fixture("SUBFILING_HDF5")
FLUSH = "" if os.environ.get("CONTROL") else "#define H5Fflush(file, scope) H5Fflush_async(file, scope, H5ES_NONE)"
source = SCRATCH / "flushing.c"
source.write_text(f'#include <hdf5.h>\n{FLUSH}\n#include "{HERE}/hdf5_last_steps.c"\n')
program = compiled(source, f"-I{HDF5}/include", f"-L{HDF5}/lib", f"-Wl,-rpath,{HDF5}/lib", "-lhdf5", cc="mpicc.openmpi")


def read_back(prefix):
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize")
    job = saves.job(2, "create a b flush finalize")
    require(job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    return saves.job(0, "show close finalize").out().strip()


found = {route: read_back(prefix) for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {"2 2"}, f"the job saved 2 2 and exited with 0, and the restart read {found}")
