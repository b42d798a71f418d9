#!/usr/bin/python3
"""Rows 79 and 129. A job has the flat `sheaf:sea` open through MPI-IO when its owner runs `chmod 600 DIR/sea`. It writes on, and is killed.
Neither a stranger nor a member of the owner's group, who may not write the folder, may find what was written after the `chmod`."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import KIT, OWNER, STRANGER, as_user, attempt, directory, require  # noqa: E402
from kit import MPIEXEC, Folder, compiled, layer, verdict  # noqa: E402

os.umask(0o022)
steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
folder = Folder(directory("store", OWNER, 0o755), SHEAF_FORMAT="flat")
others = {"a stranger": as_user(STRANGER), "the group": ["setpriv", f"--reuid={STRANGER}", f"--regid={OWNER}", "--clear-groups"]}


def mpi(*words):
    program = ["env", f"LD_PRELOAD={layer('mpich')}", steps, "sheaf:sea", *words]
    return attempt(*as_user(OWNER), *MPIEXEC["mpich"], "-n", 2, *program, **folder.env)


def files_with(letter, user=()):
    return attempt(*user, "grep", "-rls", letter * 64, folder.dir).stdout.split()


require("close=0" in mpi("open", f"write:{ord('C')}:0:100000", "close").stdout, "the first close failed")
require(all(files_with("C", user) for user in others.values()), "the file is private before the chmod")
mpi("open", f"sh:chmod 600 {folder.dir}/sea", f"write:{ord('S')}:200000:100000", "sync", "crash")
require(files_with("S") and (folder.dir / "sea").stat().st_mode & 0o77 == 0, "the second job did not get to its crash")
readers = [who for who, user in others.items() if files_with("S", user)]
verdict(not readers, f"what was written after the chmod can be read by {' and '.join(readers) or 'no other user'}")
