#!/usr/bin/python3
"""Promise 50. A job saves a file with two names, and still has a handle that only reads. It opens a descriptor, opens the file for writing again, and
writes through both. Once those are closed, the reader must see both writes, as without the layer."""
from rig import *

STEPS = ("open,0,world,w,rst open,1,world,r,rst write,0,a,0,4 close,0 0/fopen,0,rst barrier "
         "open,2,world,w,rst 0/fput,0,h,0,2 write,2,b,8,4 close,2 0/fclose,0 barrier get,1,0,16 close,1")


def read(sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    return Mpi("mpich", 2, where, STEPS, sheaf).wait().outcomes("get")


found, plain = read(True), read(False)
require(plain, "MPI alone went wrong")
verdict(found == plain, f"the reader got {found}, and not {plain}")
