#!/usr/bin/python3
"""Promises 50 and 51. A group shares a folder after `chmod -R 2775`, and a member saves another's file in it. The kernel lets nobody link
another's file that has those bits, which must not fail the save. In the controls the file has mode 664, or the layer is not loaded.
It needs root, to play two users."""
from rig import *

require(Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "1", "this kernel lets anybody link any file")


def save(mode, sheaf=True):
    shared = folder(rst=b"o" * 16)
    give(shared, 0o2775), give(shared / "rst", mode)
    job = Mpi("mpich", 2, shared, "open,0,world,w,rst write,0,a,0,8 close,0", before=as_user(MEMBER), LD_PRELOAD=copy_of_layer() if sheaf else "").wait()
    return job.errors, runs(shared / "rst"), (shared / "rst").stat().st_uid


GOOD = ([], "a16", OWNER)
require(save(0o664) == save(0o2775, sheaf=False) == GOOD, "a control went wrong")
found = save(0o2775)
verdict(found == GOOD, f"the errors, the file and its owner are {found}")
