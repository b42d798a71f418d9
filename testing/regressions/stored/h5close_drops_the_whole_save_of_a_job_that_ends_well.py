#!/usr/bin/python3
"""Promise 50. A model writes a whole save and calls H5close, which by HDF5's manual flushes all data and closes all files.
It then opens the file again, reads it, and exits with 0. With CONTROL=1 it calls H5Fclose first."""
import os

from hdf5_endings import ROUTES, Run
from steps import HERE, SCRATCH, hdf5_program, require, verdict

# H5close also closes the program's list of settings.
AGAIN = "H5close(), settings = H5Pcreate(H5P_FILE_ACCESS), H5Pset_fapl_mpio(settings, MPI_COMM_WORLD, MPI_INFO_NULL)"
source = SCRATCH / "going_on.c"
source.write_text(f'#include <hdf5.h>\n#define H5close() ({AGAIN})\n#include "{HERE}/hdf5_last_steps.c"\n')
program = hdf5_program(source)


def read_back(prefix):
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize")
    job = saves.job(2, f"create a b {'close' if os.environ.get('CONTROL') else ''} shut show close finalize")
    require(job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    return job.out().strip()


found = {route: read_back(prefix) for route, prefix in ROUTES.items()}
verdict(set(found.values()) == {"2 2"}, f"the job saved 2 2, and then read {found}")
