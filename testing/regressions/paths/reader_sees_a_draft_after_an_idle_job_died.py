#!/usr/bin/python3
"""Promise 48: until a close the previous file stays whole, and no reader sees a mix. One rank of a job opens a file for reading and writing,
only reads, and the job dies. Later a reader opens the file, and all ranks of another job write half of it and do not close.
The reader must get the previous file. In the control no job has died."""
from rig import *


def read_beside_a_writer(has_crashed):
    where, flags = folder(rst=b"o" * 16), folder()
    if has_crashed:
        dead = Mpi("mpich", 2, where, f"0/open,0,self,w,rst 0/get,0,0,16 0/pause,{flags}/d barrier")
        reaches(flags / "d")
        dead.kill()
    links = (where / "rst").stat().st_nlink
    reader = Mpi("mpich", 1, where, f"open,0,world,r,rst pause,{flags}/r get,0,0,16 close,0")
    reaches(flags / "r")
    writer = Mpi("mpich", 1, where, f"open,0,world,wc,rst put,0,n,0,8 pause,{flags}/w crash")
    reaches(flags / "w")
    (flags / "r").touch()
    read = reader.wait().outcomes("get")
    writer.kill()
    return read, runs(where / "rst"), links


control = read_beside_a_writer(False)
require(control[0] == ["=o16"], f"the control gave {control}")
read, file, links = read_beside_a_writer(True)
verdict(read == ["=o16"], f"the reader got {read}, while the file is {file}. After the crash it had {links} links")
