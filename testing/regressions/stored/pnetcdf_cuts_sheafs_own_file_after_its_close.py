#!/usr/bin/python3
"""Rows 138 and 230: an unchanged PnetCDF program works. From version 1.13 or so, after it has closed a file without variables, PnetCDF
opens the path itself and cuts it to the header's length. For root that cuts the signpost, and every later open and create of the file is
refused. CONTROL=1 adds a variable."""
import os

from steps import HERE, Folder, Launch, compiled, fixture, require, require_root, verdict

require_root("write to a read-only file")
PREFIX = fixture("PNETCDF")
program = compiled(HERE / "pnetcdf_file_without_variables.c", f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib",
                   "-lpnetcdf", cc="mpicc.openmpi")
folder = Folder(SHEAF_FORMAT="segments", SHEAF_FILES="*.nc")
with Launch(folder, [program, folder.dir / "state.nc", *["variable"] * bool(os.environ.get("CONTROL"))], 1) as job:
    require(job.ends() and job.process.returncode == 0, f"the save failed: {job.err()[-300:]}")
with Launch(folder, [program, folder.dir / "state.nc", "show"], 1) as job:
    require(job.ends(), "the restart did not end")
verdict(job.out().strip() == "7", f"the restart reads step {job.out().strip()}: {job.err().partition(chr(10))[0][-180:]}")
