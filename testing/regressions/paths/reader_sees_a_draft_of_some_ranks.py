#!/usr/bin/python3
"""Promise 12: until a close the previous file stays whole, and no reader sees a mix. A reader opens a file. One rank of another job
then opens it, writes half of it, and does not close. The reader must get the previous file."""
from rig import *

where, flags = folder(rst=b"o" * 16), folder()
reader = Mpi("mpich", 1, where, f"open,0,world,r,rst pause,{flags}/r get,0,0,16 close,0")
reaches(flags / "r")
writer = Mpi("mpich", 2, where, f"0/open,0,self,w,rst 0/put,0,n,0,8 0/pause,{flags}/w barrier crash")
reaches(flags / "w")
(flags / "r").touch()
read = reader.wait().outcomes("get")
verdict(read == ["=o16"], f"the reader got {read}")
