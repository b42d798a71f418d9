#!/usr/bin/python3
"""Promises 56 and 138: an unchanged netCDF program works, and what it does not write keeps its values. Three jobs each append a record with
netCDF4.Dataset(name, "a", parallel=True). CONTROL=1 has an ordinary path. NETCDF4_PYTHON is the prefix that this makes:

    micromamba create --prefix DIR --channel conda-forge python=3.12 'netcdf4=1.7.4=mpi_mpich*'
"""
import os

from every_store import Paths, name_in
from steps import MPIEXEC, SCRATCH, Folder, Launch, fixture, require, verdict

PROGRAM = """
import sys
import netCDF4
from mpi4py import MPI

with netCDF4.Dataset(sys.argv[1], sys.argv[2], parallel=True, comm=MPI.COMM_WORLD, info=MPI.Info()) as file:
    if sys.argv[2] == "r":
        print(file["step"][:].tolist())
        sys.exit()
    if "step" not in file.variables:
        file.createDimension("time")
        file.createVariable("step", "i4", ["time"])
    file["step"].set_collective(True)
    file["step"][len(file["step"])] = int(sys.argv[3])
"""
PREFIX = fixture("NETCDF4_PYTHON")
# The layer knows MPICH's library by Debian's name.
(SCRATCH / "libmpich.so.12").symlink_to(f"{PREFIX}/lib/libmpi.so.12")
MPIEXEC["mpich"][-1] = f"{PREFIX}/bin/mpiexec"
store = Paths() if os.environ.get("CONTROL") else Folder()


def do(*words):
    command = [f"{PREFIX}/bin/python", "-c", PROGRAM, name_in(store, "history.nc"), *words]
    with Launch(store, command, 1, "mpich", LD_LIBRARY_PATH=f"{SCRATCH}:{PREFIX}/lib", UCX_TLS="self,sm", FI_PROVIDER="shm") as job:
        require(job.ends() and job.process.returncode == 0, f"a job failed: {job.err()[-300:]}")
        return job.out().strip()


for step in 1, 2, 3:
    do("a", step)
found = do("r")
verdict(found == "[1, 2, 3]", f"after three appends the file has the records {found}")
