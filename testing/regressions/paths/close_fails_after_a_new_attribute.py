#!/usr/bin/python3
"""Promises 50 and 54. An open file gets an attribute, and is then made unreadable. Or a large attribute takes the room of its access
control list, as both do not fit into an inode of ext4. The close must succeed, and keep the change. It needs root, to play a user."""
import struct

from rig import *

LIST, ANYBODY = "system.posix_acl_access", -1
# The owner, 400 other users, the group, the mask and the rest.
ENTRIES = [(1, 6, ANYBODY), *((2, 6, 70000 + user) for user in range(400)), (4, 4, ANYBODY), (16, 6, ANYBODY), (32, 0, ANYBODY)]
LARGE_LIST = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ENTRIES)


def is_kept(first, has_list, value, mode):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    file = where / "rst"
    give(where, 0o755), give(file, 0o644)
    if has_list:
        os.setxattr(file, LIST, LARGE_LIST)
    job = Mpi("mpich", 1, where, f"{first} open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0", before=as_user(OWNER), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    if has_list:
        os.removexattr(file, LIST)
    os.setxattr(file, "user.note", value)
    file.chmod(mode)
    gate.touch()
    is_clean = job.wait(100).is_clean
    attributes = {name: os.getxattr(file, name) for name in os.listxattr(file)}
    return (is_clean, runs(file), file.stat().st_mode & 0o777, attributes) == (True, "a10o6", mode, {"user.note": value})


CHANGES = {"unreadable": (False, b"1", 0o200), "in place of a list": (True, b"x" * 3000, 0o640)}
wrong = [f"{case} {first}".strip() for case, change in CHANGES.items() for first in ("", "fopen,1,rst") if not is_kept(first, *change)]
verdict(not wrong, f"the close failed or undid the change: {wrong or 'never'}")
