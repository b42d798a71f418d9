#!/usr/bin/python3
"""Row 138: an unchanged netCDF-4 program saves under SHEAF_FILES='*'. The layer reads the program's symbols, and must not take
the program for a file that is in the way of a stored one."""
import glob

from steps import HERE, Folder, Launch, compiled, require, verdict

includes = [f"-I{it}" for it in glob.glob("/usr/lib/*/netcdf/mpi/include")]
program = compiled(HERE / "netcdf_abort.c", *includes, "-lnetcdf_mpi", cc="mpicc.openmpi")
folder = Folder()
with Launch(folder, [program, "restart.nc", "close", 1], 2, cwd=folder.dir, SHEAF_FILES="*") as job:
    require(job.ends() and job.process.returncode == 0, f"the save has failed: {job.err()[-300:]}")
require(folder.sheaf("verify", "restart.nc").returncode == 0, "the file is not stored")
complaints = [line for line in job.err().splitlines() if "matches SHEAF_FILES" in line]
verdict(not complaints, f"the job has said: {complaints[:1] or 'nothing of files in the way'}")
