#!/usr/bin/python3
"""A killed save leaves the previous file. Here the file's attributes fill all the room that ext4 has for them, so they fit into another
inode only in the order in which they are listed. The control has room to spare."""
from rig import *


def fits(path, length):
    try:
        os.setxattr(path, "user.m", b"m" * length)
    except OSError:
        return False
    return True


def after_a_kill(longest):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    os.setxattr(where / "rst", "user.z", b"z" * 64)
    os.setxattr(where / "rst", "user.a", b"a")
    require(any(fits(where / "rst", length) for length in range(longest, 0, -4)), "no attribute fits")
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0")
    reaches(gate)
    job.kill()
    return runs(where / "rst")


require(after_a_kill(100) == "o16", "the control went wrong")
found = after_a_kill(4096)
verdict(found == "o16", f"after the kill the file has {found}")
