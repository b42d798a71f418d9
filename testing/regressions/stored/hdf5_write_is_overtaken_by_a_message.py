#!/usr/bin/python3
"""Promises 55 and 61. HDF5 counts on any message to order a write before it. Two ranks take turns at one cell, and tell each other
in each of a dozen ways. The control does without Sheaf."""
from steps import *

WAYS = "allreduce iallreduce bcast reduce gather allgatherv alltoall ibarrier sendrecv send isend fence".split()


def wrong(store, name, mpi):
    with Launch(store, [hdf5_program("hdf5_messages.c", mpi), name, *WAYS], 2, mpi) as job:
        require(job.ends() and job.process.returncode == 0, f"the job went wrong: {job.err()[-300:]}")
        return [f"{mpi} {line}" for line in job.out().splitlines() if line.partition(":")[0] in WAYS]


require(not wrong(Plain, "f.h5", "openmpi"), "the control went wrong")
found = [line for mpi in ("openmpi", "mpich") for line in wrong(Folder(), "sheaf:f.h5", mpi)]
verdict(not found, f"wrong values: {found}")
