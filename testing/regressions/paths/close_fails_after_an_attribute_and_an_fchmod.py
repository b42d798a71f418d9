#!/usr/bin/python3
"""Promises 50 and 54. An open file gets an attribute by its name, and is then made read-only through MPI's descriptor.
Its owner can do both, so the close must succeed. It needs root, to play a user."""
from rig import *

where, gate = folder(rst=b"o" * 16), folder() / "gate"
file = where / "rst"
gate.parent.chmod(0o777)
give(where, 0o755), give(file, 0o644)
job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0", before=as_user(OWNER), LD_PRELOAD=copy_of_layer())
reaches(gate)
os.setxattr(file, "user.sum", b"1")
# The draft is the inode that the descriptor has.
next(where.glob("sheaf-incomplete/rst.*")).chmod(0o444)
gate.touch()
found = job.wait(100).errors, runs(file), oct(file.stat().st_mode & 0o777), os.listxattr(file)
verdict(found == ([], "a10o6", "0o444", ["user.sum"]), f"the errors, the file, its mode and its attributes: {found}")
