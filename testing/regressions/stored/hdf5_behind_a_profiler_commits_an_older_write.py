#!/usr/bin/python3
"""Promise 55: a collective write lies over every write before it. An HDF5 program writes doubles to a dataset of floats twice, under a
profiler that is loaded before the layer and takes over MPI_File_open. The second values must be read, and committed.
The control has no profiler."""
from steps import *

program = hdf5_program("hdf5_converted.c")


def wrong_cells(*preload):
    with Launch(Folder(), [program, "sheaf:f", "float", "single"], 3, preload=preload) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return list(map(int, job.out().split()))


require(wrong_cells() == [0, 0], "the control went wrong")
wrong = wrong_cells(compiled(HERE / "profiler.c", "-shared", "-fPIC", cc="mpicc.openmpi"))
verdict(wrong == [0, 0], f"of 3000 cells, wrong in the open file and in the checkpoint: {wrong}")
