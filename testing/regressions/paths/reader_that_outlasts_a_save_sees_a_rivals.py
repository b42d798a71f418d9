#!/usr/bin/python3
"""Promise 48. A job saves a file with two names, and still has a handle that only reads. It reads half of the file. Another job then saves it,
or writes to it on one rank and does not close. The rest must be of the same version. It guards journal/bugs/paths-descriptor-beside-a-reader.md."""
from rig import *


def read_beside(rival):
    where, gates = folder(rst=b"o" * 16), folder()
    os.link(where / "rst", where / "latest")
    reader = Mpi("mpich", 1, where, f"open,0,world,w,rst open,1,world,r,rst put,0,a,0,16 close,0 get,1,0,8 pause,{gates}/r get,1,8,8 close,1")
    reaches(gates / "r")
    writer = Mpi("mpich", 2, where, f"{rival} barrier pause,{gates}/w crash")
    reaches(gates / "w")
    require(runs(where / "latest") == "n16", "the rival has not changed the file's own inode")
    (gates / "r").touch()
    read = reader.wait(200).outcomes("get")
    writer.kill()
    return read


found = [read_beside(rival) for rival in ["open,0,world,w,rst write,0,n,0,8 close,0", "0/open,0,self,w,rst 0/put,0,n,0,16"]]
verdict(found == [["=a8"] * 2] * 2, f"the reader got {found}")
