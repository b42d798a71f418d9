#!/usr/bin/python3
"""Promise 13: a close keeps the file's owner, access control list and user attributes. A job writes a file that has a
second hard link, and is killed. The user then takes a reader off its list, and changes an attribute. The restart must keep both."""
import os
import struct

from in_place import move_copy_back
from rig import MEMBER, OWNER, Mpi, folder, require, runs, verdict

ACL = "system.posix_acl_access"


def readers(*users):
    entries = [(1, 6, -1), *((2, 4, user) for user in users), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


wrong = []
for flavour in ["mpich", "ompio"]:
    where = folder(rst=b"o" * 16)
    file = where / "rst"
    os.link(file, where / "latest")
    os.setxattr(file, ACL, readers(OWNER, MEMBER))
    os.setxattr(file, "user.state", b"old")
    Mpi(flavour, 2, where, "open,0,world,w,rst write,0,x,0,4 barrier crash").wait()
    os.setxattr(file, ACL, readers(OWNER))
    os.setxattr(file, "user.state", b"new")
    if os.geteuid() == 0:
        os.chown(file, OWNER, -1)
    owner = file.stat().st_uid
    move_copy_back(where)
    job = Mpi(flavour, 2, where, "open,0,world,w,rst write,0,a,0,8 close,0").wait()
    require(job.is_clean and runs(file) == "a16", f"{flavour}: {job}")
    kept = {"list": os.getxattr(file, ACL) == readers(OWNER), "attribute": os.getxattr(file, "user.state") == b"new", "owner": file.stat().st_uid == owner}
    if not all(kept.values()):
        wrong.append(f"{flavour}: the restart brought back the old {', '.join(what for what in kept if not kept[what])}")
verdict(not wrong, "; ".join(wrong) or "the changes were kept")
