#!/usr/bin/python3
"""Promises 53 and 54, for a job that is not root's. While it has its file open, that is made unreadable, or is given to another user.
The close must keep the first change. It cannot keep the second, so it must fail and leave its draft. It needs root, to play users."""
from rig import *


def after(change):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    file = where / "rst"
    os.setxattr(file, "user.note", b"1")
    give(where, 0o755), give(file, 0o644)
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0", before=as_user(OWNER), LD_PRELOAD=copy_of_layer(),
              SHEAF_UPDATES="rst")
    reaches(gate)
    change(file)
    gate.touch()
    is_closed = job.wait(100).outcomes("close") == ["ok"]
    drafts = [runs(draft) for draft in where.glob("sheaf-incomplete/rst.*")]
    return is_closed, runs(file), drafts, file.stat().st_mode & 0o777, file.stat().st_uid, os.listxattr(file)


require(after(lambda file: None) == (True, "a10o6", [], 0o644, OWNER, ["user.note"]), "the control went wrong")
found = after(lambda file: file.chmod(0)), after(lambda file: os.chown(file, MEMBER, -1))
verdict(found == ((True, "a10o6", [], 0, OWNER, ["user.note"]), (False, "o16", ["a10o6"], 0o644, MEMBER, ["user.note"])),
        f"the close's success, the file, the drafts, the mode, the owner and the attributes: {found}")
