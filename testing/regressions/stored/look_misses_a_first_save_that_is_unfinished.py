#!/usr/bin/python3
"""Rows 230 and 255. A model leaves the close of its first HDF5 save to HDF5, and exits with 0. The next job asks the file system
whether there is a restart. It must be told that there is, so that its open fails, until the unfinished file is removed."""
from steps import Folder, Launch, hdf5_program, require, verdict

program, folder = hdf5_program("hdf5_last_steps.c"), Folder(SHEAF_FILES="*.h5")


def job(steps):
    with Launch(folder, [program, "restart.h5", 1, *steps.split(), "finalize"], 2, cwd=folder.dir) as it:
        require(it.ends() and it.process.returncode == 0, f"{steps} went wrong: {it.err()[-300:]}")
        return it.out().strip()


found = [job("look create a b"), job("look")]
require(folder.sheaf("rm", "restart.h5.incomplete").returncode == 0, "no unfinished file was left")
found.append(job("look"))
verdict(found == ["absent", "there", "absent"], f"before the save, after it, and after its removal, the file is {found}")
