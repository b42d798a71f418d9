#!/usr/bin/python3
"""Promise 138: an unchanged netCDF program works. Its first rank removes the last output if os.path.exists finds that, and all then
write it anew. Two such jobs run in turn. CONTROL=1 has an ordinary path."""
import os

from every_store import Paths, name_in
from steps import MPIEXEC, SCRATCH, Folder, Launch, fixture, require, verdict

PROGRAM = """
import os
import sys
import netCDF4
from mpi4py import MPI

name = sys.argv[1]
if MPI.COMM_WORLD.rank == 0 and os.path.exists(name):
    os.remove(name)
MPI.COMM_WORLD.barrier()
with netCDF4.Dataset(name, "w", parallel=True, comm=MPI.COMM_WORLD, info=MPI.Info()) as file:
    file.createVariable("step", "i4")[:] = 1
"""
PREFIX = fixture("NETCDF4_PYTHON")
# The layer knows MPICH's library by Debian's name.
(SCRATCH / "libmpich.so.12").symlink_to(f"{PREFIX}/lib/libmpi.so.12")
MPIEXEC["mpich"][-1] = f"{PREFIX}/bin/mpiexec"
store = Paths() if os.environ.get("CONTROL") else Folder()


def failure():
    command = [f"{PREFIX}/bin/python", "-c", PROGRAM, name_in(store, "restart.nc")]
    with Launch(store, command, 1, "mpich", LD_LIBRARY_PATH=f"{SCRATCH}:{PREFIX}/lib", UCX_TLS="self,sm", FI_PROVIDER="shm") as job:
        require(job.ends(), "a job hung")
        return job.process.returncode and ([line for line in job.err().splitlines() if "Error" in line] or job.err()[-300:])


first = failure()
require(not first, f"the first job fails with {first}")
second = failure()
verdict(not second, f"the second job fails with {second}" if second else "both jobs ended well")
