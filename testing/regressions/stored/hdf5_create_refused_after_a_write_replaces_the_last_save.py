#!/usr/bin/python3
"""Promises 48 and 56: the previous file stays whole, also if it was opened to be truncated. H5Fcreate refuses its settings so late that
one rank writes the superblock. The restart must read the previous save. In the control the second save succeeds."""
from steps import *

program = hdf5_program("hdf5_refused_late.c")


def restart_after(prefix, ranks, ending, status):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for how, value, wanted in ("save", 1, 0), (ending, 2, status), ("show", 0, 0):
        with Launch(store, [program, f"{prefix}restart.h5", how, value], ranks, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and job.process.returncode == wanted, f"{how} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    return found


require(restart_after("", 2, "save", 0) == "2", "the control went wrong")
found = {(prefix, ranks): restart_after(prefix, ranks, "refused", 3) for prefix in ["sheaf:", ""] for ranks in [1, 2]}
verdict(set(found.values()) == {"1"}, f"the restart, which must read 1, has {found}")
