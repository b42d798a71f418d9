#!/usr/bin/python3
"""Promises 59 and 50, and docs/mpiio.md: a file that HDF5 closes in MPI_Finalize is committed if it has been flushed since its last
change. A program writes, calls H5Fflush and MPI_Finalize, and exits with 0. If the file has pages or keeps its free space
(H5Pset_file_space_strategy), the save is refused as "not flushed", and the next job reads the one before. CONTROL=1 sets no strategy."""

import os

from every_store import name_in, on_every_store
from steps import Launch, Plain, SCRATCH, hdf5_program, require, verdict

program = hdf5_program("hdf5_flushed.c")


def output(store, ranks, *words):
    with Launch(store, [program, *words], ranks) as job:
        require(job.ends() and job.process.returncode == 0, f"a job went wrong: {job.err()[-300:]}")
        return job.out().strip()


def step_found(store, name, space):
    output(store, 2, name, space, 1, "close")
    output(store, 2, name, space, 2, "leave")
    return output(store, 1, name, "read")


spaces = ["default"] if os.environ.get("CONTROL") else ["paged", "persistent"]
require(all(step_found(Plain, SCRATCH / space, space) == "2" for space in spaces), "the program is wrong without Sheaf")
lost = on_every_store(lambda store: [space for space in spaces if step_found(store, name_in(store, space), space) != "2"])
verdict(
    not lost, f"a job flushed step 2 and exited with 0, and the next read step 1: {lost}" if lost else "each flushed save was committed"
)
