#!/usr/bin/python3
"""Promise 138. A rank has imported netCDF4, and only its main thread uses MPI, as MPI_THREAD_FUNNELED asks. Other threads ask
os.path.exists about missing names that SHEAF_FILES matches. The job must end well. CONTROL=1 leaves out the import."""
import os

from steps import MPIEXEC, SCRATCH, Folder, Launch, fixture, require, verdict

PROGRAM = """
import os
from concurrent.futures import ThreadPoolExecutor
import netCDF4
from mpi4py import MPI

print("begun", flush=True)
with ThreadPoolExecutor(8) as pool:
    for answer in [pool.submit(os.path.exists, f"forcing{day}.nc") for day in range(20000)]:
        while not answer.done():
            MPI.COMM_WORLD.Dup().Free()
        assert not answer.result()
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
    verdict(has_ended and job.process.returncode == 0, f"with threads, the job ends with {job.process.returncode}: {job.err()[-200:]!r}")
