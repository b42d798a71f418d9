#!/usr/bin/python3
"""Promise 54: a close keeps the file's links. A job saves a file with two names, and its close succeeds. It still has a handle that only reads.
A second job then saves the file: both names must have the new bytes. In the control the first job has closed that handle too."""
from rig import *


def outcome(steps):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    os.link(where / "rst", where / "latest")
    first = Mpi("mpich", 2, where, "open,0,world,w,rst open,1,world,r,rst write,0,a,0,8 close,0 " + steps.format(gate))
    reaches(gate)
    second = Mpi("mpich", 2, where, "open,0,world,w,rst write,0,b,0,8 close,0").wait()
    gate.touch()
    require(first.wait().is_clean and second.is_clean, f"the jobs: {first}, {second}")
    return [runs(where / name) for name in ["rst", "latest"]]


require(outcome("close,1 pause,{}") == ["b16"] * 2, "the control went wrong")
found = outcome("pause,{} close,1")
verdict(found == ["b16"] * 2, f"every call has succeeded, and the names have {found}")
