#!/usr/bin/python3
"""Promise 138. A rank has imported netCDF4 and has saved a stored file. A worker of its multiprocessing pool, which never uses MPI, asks
os.path.exists about a missing name that SHEAF_FILES matches. It must get its answer. CONTROL=1 leaves out the import."""
import os

from steps import MPIEXEC, SCRATCH, Folder, Launch, fixture, require, verdict

PROGRAM = """
import multiprocessing
import os
import netCDF4
from mpi4py import MPI

MPI.File.Open(MPI.COMM_WORLD, "restart.nc", MPI.MODE_CREATE | MPI.MODE_WRONLY).Close()
with multiprocessing.get_context("fork").Pool(1) as pool:
    assert not pool.apply(os.path.exists, ["plot.png"])
    print("begun", flush=True)
    assert not pool.apply_async(os.path.exists, ["means.nc"]).get(30)
"""
PREFIX = fixture("NETCDF4_PYTHON")
# The layer knows MPICH's library by Debian's name.
(SCRATCH / "libmpich.so.12").symlink_to(f"{PREFIX}/lib/libmpi.so.12")
MPIEXEC["mpich"][-1] = f"{PREFIX}/bin/mpiexec"
store = Folder()
command = [f"{PREFIX}/bin/python", "-c", PROGRAM.replace("import netCDF4", "") if os.environ.get("CONTROL") else PROGRAM]
with Launch(store, command, 1, "mpich", cwd=store.dir, SHEAF_FILES="*.nc", MPI4PY_RC_THREAD_LEVEL="funneled",
            LD_LIBRARY_PATH=f"{SCRATCH}:{PREFIX}/lib", UCX_TLS="self,sm", FI_PROVIDER="shm") as job:
    has_ended = job.ends(200)
    require("begun" in job.out(), f"the job did not start: {job.err()[-300:]}")
    verdict(has_ended and job.process.returncode == 0,
            f"with a forked worker, the job ends with {job.process.returncode}: {job.err()[-200:]!r}")
