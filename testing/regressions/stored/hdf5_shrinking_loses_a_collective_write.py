#!/usr/bin/python3
"""Promise 55: a close commits all that was written. An HDF5 program makes a collective write that converts its type, and then shortens
the dataset within that chunk. The cells that are left must have what was written. The controls have a barrier, or do without Sheaf."""
from steps import *

program = hdf5_program("hdf5_shrunk.c")


def cells(store, name, how):
    with Launch(store, [program, name, how], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the job went wrong: {job.err()[-300:]}")
        return job.out().strip()


require(cells(Plain, "f.h5", "plain") == cells(Folder(), "sheaf:f.h5", "barrier") == "5 5", "a control went wrong")
found = cells(Folder(), "sheaf:f.h5", "plain")
verdict(found == "5 5", f"the committed dataset, which must be 5 5, has {found}")
