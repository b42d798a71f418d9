#!/usr/bin/python3
"""Promise 48. One job has read half of a file when another saves it. During that save, root gives the file a group that the user is not in.
The reader must get the rest of the same version. In the control the group stays. It needs root, to play a user."""
from rig import *

OTHER_GROUP = 61003
own_layer = copy_of_layer()


def halves(group):
    where, gates = folder(rst=b"o" * 16), folder()
    gates.chmod(0o777)
    give(where, 0o755), give(where / "rst", 0o664)

    def paused(gate, steps):
        job = Mpi("mpich", 1, where, steps.replace("pause", f"pause,{gates / gate}"), before=as_user(OWNER), LD_PRELOAD=own_layer)
        reaches(gates / gate)
        return job

    reader = paused("reader", "open,0,world,r,rst get,0,0,8 pause get,0,8,8 close,0")
    writer = paused("writer", "open,0,world,w,rst put,0,a,0,16 pause close,0")
    os.chown(where / "rst", -1, group)
    (gates / "writer").touch()
    require(writer.wait(100).is_clean, f"the save: {writer}")
    (gates / "reader").touch()
    return reader.wait(100).outcomes("get")


require(halves(GROUP) == ["=o8", "=o8"], "the control went wrong")
found = halves(OTHER_GROUP)
verdict(found == ["=o8", "=o8"], f"the reader got {found}")
