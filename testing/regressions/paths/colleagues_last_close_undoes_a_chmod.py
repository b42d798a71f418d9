#!/usr/bin/python3
"""Promises 53 and 54. A colleague's job has two handles on a file, and has closed one. Root takes the right to read the file from all
others. The last close must keep that, or fail. In the control the change comes before the first close. It needs root, to play users."""
from rig import *


def is_kept(steps):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    give(where, 0o775), give(where / "rst", 0o664)
    steps = f"open,0,world,w,rst open,1,world,w,rst put,0,a,0,10 {steps} close,1".replace("pause", f"pause,{gate}")
    job = Mpi("mpich", 1, where, steps, before=as_user(MEMBER), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    (where / "rst").chmod(0o660)
    gate.touch()
    require(not job.wait(100).hung, "the job hung")
    return (where / "rst").stat().st_mode & 0o777 == 0o660


require(is_kept("pause close,0"), "the control went wrong")
kept = is_kept("close,0 pause")
verdict(kept, f"the change was {'kept' if kept else 'undone'}")
