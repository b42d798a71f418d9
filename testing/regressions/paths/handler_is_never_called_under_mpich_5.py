#!/usr/bin/python3
"""Promises 50 and 138: a call that fails calls the program's error handler. MPICH 5 returns success after that, so nothing else tells
of the failure. The control lacks the layer. NETCDF4_PYTHON names a folder with such an MPICH."""

from rig import HERE, MPIEXEC, SCRATCH, Mpi, compiled, fixture, folder, require, verdict

PREFIX = fixture("NETCDF4_PYTHON")
# The layer knows MPICH's library by Debian's name.
(SCRATCH / "libmpich.so.12").symlink_to(f"{PREFIX}/lib/libmpi.so.12")
MPIEXEC["mpich"][-1] = f"{PREFIX}/bin/mpiexec"
FLAGS = ["-DMPICH_SKIP_MPICXX", f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lmpi"]
COMMAND = [compiled(HERE / "counting_handler.cc", *FLAGS, cc="c++"), "rst"]
ENV = {"LD_LIBRARY_PATH": f"{SCRATCH}:{PREFIX}/lib", "UCX_TLS": "self,sm", "FI_PROVIDER": "shm"}

control = Mpi("mpich", 1, folder(), COMMAND, sheaf=False, **ENV).wait()
require(control.is_clean and len(control.lines) == 4, f"the control went wrong: {control}")
job = Mpi("mpich", 1, folder(), COMMAND, **ENV).wait()
verdict(job.is_clean and len(job.lines) == 4, f"the job gave {job}")
