#!/usr/bin/python3
"""Promise 48: a killed save leaves the previous file. Here the file's attributes nearly fill the room that ext4 has for them, and the
file has an access control list, or its folder has been given a default one. The control has room to spare."""
import struct

from rig import *


def access_list(users):
    entries = [(1, 6, -1), *((2, 6, 1000 + user) for user in range(users)), (4, 4, -1), (16, 6, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def fits(path, length):
    try:
        os.setxattr(path, "user.m", b"m" * length)
    except OSError:
        return False
    return True


def after_a_kill(owner, longest):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    if owner == "file":
        os.setxattr(where / "rst", "system.posix_acl_access", access_list(3))
        os.setxattr(where / "rst", "user.a", b"a")
        os.setxattr(where / "rst", "user.bb", b"b" * 8)
    else:
        os.setxattr(where, "system.posix_acl_default", access_list(30))
    require(any(fits(where / "rst", length) for length in range(longest, 0, -4)), "no attribute fits")
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0")
    reaches(gate)
    job.kill()
    return runs(where / "rst")


require(after_a_kill("file", 100) == after_a_kill("folder", 100) == "o16", "the control went wrong")
found = {owner: after_a_kill(owner, 4096) for owner in ["file", "folder"]}
verdict(set(found.values()) == {"o16"}, f"after the kill, by which has the list: {found}")
