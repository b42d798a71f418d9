#!/usr/bin/python3
"""Rows 79 and 129. A job has the flat `sheaf:sea` open through MPI-IO when its owner runs `chmod 600 DIR/sea`. It writes on, and is killed.
A member of the group, who may write the folder, must not find what was written after the `chmod`. The control closes the file first."""

import os

from common import KIT, OWNER, STRANGER, as_user, attempt, directory, require
from kit import MPIEXEC, Folder, compiled, layer, new_name, verdict

os.umask(0o002)
STEPS = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
COLLEAGUE = ["setpriv", f"--reuid={STRANGER}", f"--regid={OWNER}", "--clear-groups"]


def mpi(folder, *words):
    program = ["env", f"LD_PRELOAD={layer('mpich')}", STEPS, "sheaf:sea", *words]
    return attempt(*as_user(OWNER), *MPIEXEC["mpich"], "-n", 2, *program, **folder.env)


def files_with(folder, letter, user=()):
    return attempt(*user, "grep", "-rls", letter * 64, folder.dir).stdout.split()


def is_readable(is_closed_first):
    folder = Folder(directory(new_name(), OWNER, 0o2775), SHEAF_FORMAT="flat")
    require("close=0" in mpi(folder, "open", f"write:{ord('C')}:0:100000", "close").stdout, "the first close failed")
    require(files_with(folder, "C", COLLEAGUE), "the file is private before the chmod")
    chmod = f"sh:chmod 600 {folder.dir}/sea"
    mpi(folder, *([chmod, "open"] if is_closed_first else ["open", chmod]), f"write:{ord('S')}:200000:100000", "sync", "crash")
    require(files_with(folder, "S") and (folder.dir / "sea").stat().st_mode & 0o77 == 0, "the second job did not get to its crash")
    return bool(files_with(folder, "S", COLLEAGUE))


require(not is_readable(is_closed_first=True), "the control went wrong")
has_leaked = is_readable(is_closed_first=False)
verdict(not has_leaked, f"what was written after the chmod can be read by {'the group' if has_leaked else 'no other user'}")
