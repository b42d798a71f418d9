#!/usr/bin/python3
"""Rows 136 and 79: a closed directory above a file keeps it private, with its saves in progress. A job has `sheaf:run/sea` open through
MPI-IO when its owner runs `chmod 700 DIR/run`. It writes on, and is killed. Another user, who looks only then, must find neither the
bytes that were written after the `chmod` nor the committed checkpoint. With CONTROL=1 the directory is closed before the open."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import KIT, OWNER, STRANGER, as_user, attempt, directory, require, run  # noqa: E402
from kit import Folder, MPIEXEC, compiled, layer, verdict  # noqa: E402

os.umask(0o022)
steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
folder, owner, stranger = Folder(directory("store", OWNER, 0o755)), as_user(OWNER), as_user(STRANGER)
run(*owner, "mkdir", folder.dir / "run")


def mpi(*words):
    return attempt(*owner, *MPIEXEC["mpich"], "-n", 2, "env", f"LD_PRELOAD={layer('mpich')}", steps, "sheaf:run/sea", *words, **folder.env)


def files_with(letter, user=()):
    return attempt(*user, "grep", "-rls", letter * 64, folder.dir).stdout.split()


require("close=0" in mpi("open", f"write:{ord('C')}:0:100000", "close").stdout, "the first close failed")
beginning = ["open", f"sh:chmod 700 {folder.dir}/run"]
if os.environ.get("CONTROL") == "1":
    beginning.reverse()
mpi(*beginning, f"write:{ord('S')}:200000:100000", "sync", "crash")
require(files_with("S") and (folder.dir / "run").stat().st_mode & 0o77 == 0, "the second job did not get to its crash")
committed, later = files_with("C", stranger), files_with("S", stranger)
verdict(not committed and not later,
        f"another user reads the committed checkpoint in {len(committed)} files, and what was written after the chmod in {len(later)}")
