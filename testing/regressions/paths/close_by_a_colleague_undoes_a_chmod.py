#!/usr/bin/python3
"""Promises 53 and 54. A colleague's job has a file open, and a descriptor of it too. Root takes the right to read it from all others.
The close must keep that, or fail. In the control the job has no descriptor. It needs root, to play users."""
from rig import *


def is_kept(first):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    give(where, 0o775), give(where / "rst", 0o664)
    job = Mpi("mpich", 1, where, f"{first} open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0", before=as_user(MEMBER), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    (where / "rst").chmod(0o660)
    gate.touch()
    require(not job.wait(100).hung, "the job hung")
    return (where / "rst").stat().st_mode & 0o777 == 0o660


require(is_kept(""), "the control went wrong")
kept = is_kept("fopen,1,rst")
verdict(kept, f"the change was {'kept' if kept else 'undone'}")
