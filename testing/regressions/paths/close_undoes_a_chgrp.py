#!/usr/bin/python3
"""Promise 54. A job has its file open, with or without a descriptor of it. Root gives the file a group that the job's user is not in.
The close must keep that. In the control the file has a second hard link. It needs root, to play a user."""
from rig import *

OTHER_GROUP = 61003


def is_kept(first, is_linked=False):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    give(where, 0o755), give(where / "rst", 0o664)
    if is_linked:
        os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 1, where, f"{first} open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0", before=as_user(OWNER), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    os.chown(where / "rst", -1, OTHER_GROUP)
    gate.touch()
    return job.wait(100).is_clean and (where / "rst").stat().st_gid == OTHER_GROUP


require(is_kept("", True), "the control went wrong")
kept = is_kept("") and is_kept("fopen,1,rst")
verdict(kept, f"the group was {'kept' if kept else 'undone'}")
