#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5 the job calls
MPI_Abort, as the guides advise, with the code 0. MPICH then calls exit if the communicator has one rank. The control's code is 1."""
from steps import *

program = hdf5_program("hdf5_aborted.c", "mpich")


def restart_after(prefix, ranks, comm, code):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for words in [1], [2, comm, code], [0]:
        with Launch(store, [program, f"{prefix}restart.h5", *words], ranks, "mpich", cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (len(words) > 1 or job.process.returncode == 0), f"{words} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    return found


cases = [(prefix, *job) for prefix in ["sheaf:", ""] for job in [(1, "world"), (2, "self")]]
found = {case: restart_after(*case, 0) for case in cases}
control = {case: restart_after(*case, 1) for case in cases}
require(set(control.values()) == {"1 1"}, f"the control has {control}, and the case itself {found}")
verdict(set(found.values()) == {"1 1"}, f"the two fields at the restart, which the last whole save left as 1 1: {found}")
