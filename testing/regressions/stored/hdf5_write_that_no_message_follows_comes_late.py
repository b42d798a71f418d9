#!/usr/bin/python3
"""Promise 89. As `hdf5_deleted_dataset_overwrites_a_new_one`, but the ranks make no call of MPI's after the write, and learn through
ordinary files that it has returned. The controls have the message, or do without Sheaf."""
from steps import *

program = hdf5_program("hdf5_recreated.c")


def cells(store, name, how):
    with Launch(store, [program, name, how], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the job went wrong: {job.err()[-300:]}")
        return job.out().strip()


require(cells(Folder(), "sheaf:f.h5", "plain") == cells(Plain, "f.h5", "silent") == "-7 -7", "a control went wrong")
found = cells(Folder(), "sheaf:f.h5", "silent")
verdict(found == "-7 -7", f"the committed dataset, which must be -7 -7, has {found}")
