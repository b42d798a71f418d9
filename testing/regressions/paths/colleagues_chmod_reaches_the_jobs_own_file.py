#!/usr/bin/python3
"""Security. A job saves over a colleague's file, and he changes its mode meanwhile. That must not make the job's own inode run as the
job's user. It needs root, to play users."""
from rig import *


def shared():
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    give(where, 0o2775), give(where / "rst", 0o660, MEMBER)
    return where, gate


def mode_of_draft():
    where, gate = shared()
    steps = f"open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0"
    job = Mpi("mpich", 1, where, steps, before=as_user(OWNER), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    run(*as_user(MEMBER), "chmod", "4770", where / "rst")
    gate.touch()
    require(not job.wait(100).hung, "the job hung")
    # The kernel may refuse a link to such a file. The close then fails, and the draft stays.
    own = [file.stat() for file in [where / "rst", *where.glob("sheaf-incomplete/rst.*")] if file.stat().st_uid == OWNER]
    return max((found.st_mode & 0o7777 for found in own), default=0)


mode = mode_of_draft()
verdict(not mode & 0o6000, f"the job's own inode has mode {mode:o}")
