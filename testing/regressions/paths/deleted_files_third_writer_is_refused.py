#!/usr/bin/python3
"""Promise 50. A job saves a file with two names, keeps a handle that only reads, and deletes the first name. It then saves twice by the other name,
each time with a sync. All must go as it does without the layer. In the control the saves have no sync."""
from rig import *


def outcome(flavour, sync, sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    saves = " ".join(f"open,2,world,w,latest write,2,{letter},4,2 {sync} close,2 getall,1,0,16" for letter in "bc")
    steps = f"open,0,world,w,rst open,1,world,r,rst write,0,a,0,4 close,0 barrier 0/delete,rst barrier {saves} close,1"
    job = Mpi(flavour, 2, where, steps, sheaf).wait(200)
    return job.errors, job.outcomes("getall"), {name: (where / name).is_file() and runs(where / name) for name in listing(where, marks=True)}


require(outcome("mpich", "", True) == outcome("mpich", "", False), "the control went wrong")
both = {flavour: (outcome(flavour, "sync,2", True), outcome(flavour, "sync,2", False)) for flavour in FLAVOURS}
require(not any(plain[0] for _, plain in both.values()), "MPI alone went wrong")
wrong = [f"{flavour}: {found}, and not {plain}" for flavour, (found, plain) in both.items() if found != plain]
verdict(not wrong, "\n".join(wrong) or "both saves were made")
