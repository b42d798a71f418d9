#!/usr/bin/python3
"""Promise 55: a collective write lies over every write before it. A program with a static HDF5 writes doubles to a dataset of floats twice.
HDF5's communicator keeps its error handler, as in old versions. The second values must be read, and committed, also behind a profiler."""
from steps import *

program = hdf5_program("hdf5_converted.c", linking="static")
old, profiler = (compiled(HERE / source, "-shared", "-fPIC", cc="mpicc.openmpi") for source in ["fatal_errors.c", "profiler.c"])


def wrong_cells(threads, *preload):
    with Launch(Folder(), [program, "sheaf:f", "float", threads], 3, preload=preload) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return list(map(int, job.out().split()))


require(wrong_cells("single") == [0, 0], "the control went wrong")
found = [wrong_cells("single", old), wrong_cells("single", old, profiler), wrong_cells("multiple", old, profiler)]
verdict(all(wrong == [0, 0] for wrong in found), f"of 3000 cells, wrong in the open file and in the checkpoint: {found}")
