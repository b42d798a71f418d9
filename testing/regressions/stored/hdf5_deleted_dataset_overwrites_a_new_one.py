#!/usr/bin/python3
"""Promises 55 and 61: a collective write lies under every write after it. An HDF5 program makes one that converts its type, deletes that
dataset, and creates another in the same room. That must have its fill value. The controls have a barrier, or do without Sheaf."""
from steps import *

program = hdf5_program("hdf5_recreated.c")


def cells(store, name, how):
    with Launch(store, [program, name, how], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the job went wrong: {job.err()[-300:]}")
        return job.out().strip()


require(cells(Plain, "f.h5", "plain") == cells(Folder(), "sheaf:f.h5", "barrier") == "-7 -7", "a control went wrong")
found = cells(Folder(), "sheaf:f.h5", "plain")
verdict(found == "-7 -7", f"the committed dataset, which must be -7 -7, has {found}")
