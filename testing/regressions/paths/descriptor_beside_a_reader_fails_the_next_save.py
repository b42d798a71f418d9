#!/usr/bin/python3
"""Promise 50. A job saves a file with two names, and still has a handle that only reads. It opens a descriptor, opens the file for writing again, and writes
through both. The close must succeed, and both writes must be there, as without the layer and as for a file with one name."""
from rig import *

STEPS = ("open,0,world,w,rst open,1,world,r,rst write,0,a,0,4 close,0 0/fopen,0,rst barrier "
         "open,2,world,w,rst 0/fput,0,h,0,2 write,2,b,8,4 close,2 0/fclose,0 close,1")
RIGHT = [], "h2a6b8"


def outcome(sheaf, is_linked):
    where = folder(rst=b"o" * 16)
    if is_linked:
        os.link(where / "rst", where / "latest")
    return Mpi("mpich", 2, where, STEPS, sheaf).wait().errors, runs(where / "rst")


require(outcome(False, True) == outcome(True, False) == RIGHT, "a control went wrong")
found = outcome(True, True)
verdict(found == RIGHT, f"the errors, and the file: {found}")
