#!/usr/bin/python3
"""Promise 56: until a close, the previous checkpoint stays whole. A program with a static PnetCDF backs out of a save, under a profiler
that is loaded before the layer and takes over MPI_Info_set. The control has no profiler."""
from steps import *

program = compiled(HERE / "pnetcdf_abort.c", "-l:libpnetcdf.a", cc="mpicc.openmpi")


def shown(*preload):
    with Launch(Folder(), [program, "sheaf:f.nc", "close1", "abort2", "show"], 1, preload=preload) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().strip()


require(shown() == "1", "the control went wrong")
found = shown(compiled(HERE / "profiler.c", "-shared", "-fPIC", cc="mpicc.openmpi"))
verdict(found == "1", f"after the abort an open found {found}")
