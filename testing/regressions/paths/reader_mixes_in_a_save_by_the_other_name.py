#!/usr/bin/python3
"""Promise 48. A job saves a file with two names, and still has a handle that only reads. It reads half of the file. Another job then saves it
by its other name. The rest must be of the same version. In the control that job uses the first name."""
from rig import *


def read_beside(name):
    where, gates = folder(rst=b"o" * 16), folder()
    os.link(where / "rst", where / "latest")
    reader = Mpi("mpich", 1, where, f"open,0,world,w,rst open,1,world,r,rst put,0,a,0,16 close,0 get,1,0,8 pause,{gates}/r get,1,8,8 close,1")
    reaches(gates / "r")
    require(Mpi("mpich", 2, where, f"open,0,world,w,{name} write,0,n,0,8 close,0").wait(200).is_clean, "the rival failed")
    (gates / "r").touch()
    return reader.wait(200).outcomes("get")


require(read_beside("rst") == ["=a8"] * 2, "the control went wrong")
found = read_beside("latest")
verdict(found == ["=a8"] * 2, f"the reader got {found}")
