#!/usr/bin/python3
"""A deletion that succeeds has deleted. A PnetCDF program backs out of a save, and then deletes the file, under a profiler that is
loaded before the layer and takes over MPI_Info_free."""
from steps import *

STEPS = "close1 abort2 delete show close3 refused4 delete show"
program = compiled(HERE / "pnetcdf_abort.c", "-Wl,--no-as-needed", "-lpnetcdf", cc="mpicc.openmpi")
profiler = compiled(HERE / "profiler.c", "-shared", "-fPIC", cc="mpicc.openmpi")


def shown(name):
    where = Path(tempfile.mkdtemp(dir=SCRATCH))
    with Launch(Folder(), [program, name, *STEPS.split()], 2, preload=[profiler], cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().split()


found = {name: shown(name) for name in ["sheaf:f.nc", "f.nc"]}
verdict(all(opens == ["NC_ENOENT"] * 2 for opens in found.values()), f"after each deletion an open found {found}")
