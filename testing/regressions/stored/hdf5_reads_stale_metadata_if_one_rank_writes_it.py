#!/usr/bin/python3
"""Promise 61, and mpiio.md: an HDF5 program can use a stored file unchanged. With HDF5's setting that only rank 0 writes metadata, the
other ranks must read back the attributes that all have written. The controls are plain MPI, and HDF5's other setting."""
from steps import *

program = hdf5_program("hdf5_first_rank_writes.c")


def mistake(store, name, writers):
    with Launch(store, [program, name, writers], 3) as job:
        require(job.ends(280), "the job did not end")
        require(job.process.returncode == 0 or "wrong" in job.out(), f"the job failed: {job.err()[-300:]}")
        return job.out().partition("\n")[0]


require(not mistake(Plain, "plain.h5", "first"), "plain MPI is wrong too")
require(not mistake(Folder(), "sheaf:f", "all"), "the control went wrong")
found = mistake(Folder(), "sheaf:f", "first")
verdict(not found, found or "all ranks have read what was written")
