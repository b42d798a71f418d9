#!/usr/bin/python3
"""Promise 79 and docs/folder.md: "A flat save keeps the rights of a DIR/FILE that not everybody may read". A flat file of mode 600 is
written through MPI-IO. Another user must find none of the new bytes, while it is open or after its job has died."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

os.umask(0o022)
steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
folder, stranger = Folder(SHEAF_FORMAT="flat"), as_user(STRANGER)


def mpi(*words):
    return attempt(*MPIEXEC["mpich"], "-n", 2, "env", f"LD_PRELOAD={layer('mpich')}", steps, "sheaf:sea", *words, **folder.env)


def readable(letter):
    return attempt(*stranger, "grep", "-rls", letter * 64, folder.dir).stdout.split()


mpi("open", "write:1:0:100000", "close")
(folder.dir / "sea").chmod(0o600)
require("close=0" in mpi("open", f"write:{ord('C')}:0:100000", "close").stdout, "the close failed")
require(not readable("C"), "the control, a file that has been closed, failed")
mpi("open", f"write:{ord('S')}:0:100000", "sync", "crash")
found = readable("S")
verdict(not found, f"another user reads the new bytes of a file of mode 600 in {len(found)} files")
