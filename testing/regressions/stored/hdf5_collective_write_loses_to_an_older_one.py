#!/usr/bin/python3
"""Promise 55: a close commits all that was written, and a collective write lies over every write before it. An HDF5 program writes
doubles to a dataset of floats twice, and reads them back, all in collective calls. The second values must be read, and committed.
The controls are plain MPI, and a dataset of doubles."""
from steps import *


def wrong_cells(store, name, kind, program, mpi="openmpi", threads="single"):
    with Launch(store, [program, name, kind, threads], 3, mpi) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return list(map(int, job.out().split()))


shared = hdf5_program("hdf5_converted.c")
require(wrong_cells(Plain, "plain.h5", "float", shared) == [0, 0], "plain MPI is wrong too")
require(wrong_cells(Folder(), "sheaf:f", "double", shared) == [0, 0], "the control went wrong")
found = {(mpi, linking, threads): wrong_cells(Folder(), "sheaf:f", "float", hdf5_program("hdf5_converted.c", mpi, linking), mpi, threads)
         for mpi, linking, threads in [("openmpi", "shared", "single"), ("openmpi", "shared", "multiple"), ("openmpi", "static", "multiple"),
                                       ("mpich", "shared", "single"), ("mpich", "static", "single")]}
verdict(all(wrong == [0, 0] for wrong in found.values()), f"of 3000 cells, wrong in the open file and in the checkpoint: {found}")
