#!/usr/bin/python3
"""Row 138. Only HDF5's reads get the full count past the end of a file. A program with a static HDF5 finds the ends of its own files."""
from steps import Folder, Launch, hdf5_program, require, verdict

with Launch(Folder(), [hdf5_program("own_read_beside_a_static_hdf5.c", "mpich", "static"), "sheaf:f"], 1, "mpich") as job:
    require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
verdict(job.out().strip() == "3", f"it has written 3 records, and read {job.out().strip()}")
