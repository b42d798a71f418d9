#!/usr/bin/python3
"""A close keeps a file's links. Each rank of a job opens a file with two names for writing, by itself, and writes nothing.
Meanwhile another job saves it: both names must have the new bytes."""
from rig import *

where, gate = folder(rst=b"o" * 8), folder() / "gate"
os.link(where / "rst", where / "latest")
idle = Mpi("mpich", 2, where, f"open,0,self,w,rst barrier pause,{gate} close,0")
reaches(gate)
saver = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,a,0,4 close,0").wait()
gate.touch()
require(not idle.wait().hung, "the idle job hung")
found = [runs(where / name) for name in ["rst", "latest"]]
verdict(saver.is_clean and found == ["a4o4"] * 2, f"{saver}, and the names have {found}")
