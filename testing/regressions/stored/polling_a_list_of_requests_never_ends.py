#!/usr/bin/python3
"""Promises 138 and 22: every call works under MPICH. A program polls a nonblocking collective write with MPI_Request_get_status_all, _any
or _some, which MPICH has from version 4.2 on. CONTROL=1 polls with MPI_Request_get_status.
NETCDF4_PYTHON names a folder with such an MPICH."""
import os

from steps import HERE, MPIEXEC, SCRATCH, Folder, Launch, compiled, fixture, require, verdict

PREFIX = fixture("NETCDF4_PYTHON")
# The layer knows MPICH's library by Debian's name.
(SCRATCH / "libmpich.so.12").symlink_to(f"{PREFIX}/lib/libmpi.so.12")
MPIEXEC["mpich"][-1] = f"{PREFIX}/bin/mpiexec"
program = compiled(HERE / "polling_all.c", f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lmpi")
command = [program, "sheaf:f", *["one"] * bool(os.environ.get("CONTROL"))]
with Launch(Folder(), command, 2, "mpich", LD_LIBRARY_PATH=f"{SCRATCH}:{PREFIX}/lib", UCX_TLS="self,sm", FI_PROVIDER="shm") as job:
    require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    blind = sorted(set(job.out().split()))
verdict(not blind, f"the polls that saw no end in 20 s are {blind}")
