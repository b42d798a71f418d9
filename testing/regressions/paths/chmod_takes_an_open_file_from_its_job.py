#!/usr/bin/python3
"""Promises 50 and 54. A handle keeps the access that its open had. Its owner makes an open file with a second hard link read-only, or one
without a link unreadable before the first write. Both names must get the save, as they do without the layer. It needs root, to play a user."""
from rig import *

OPEN, PUT = "open,0,world,w,rst", "put,0,a,0,10"
CASES = {"read-only": (f"{OPEN} {PUT} pause close,0", 0o444, ["latest"]), "unreadable": (f"{OPEN} pause {PUT} close,0", 0o200, [])}


def is_saved(steps, mode, links, layer):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    give(where, 0o755), give(where / "rst", 0o644)
    for link in links:
        os.link(where / "rst", where / link)
    job = Mpi("mpich", 1, where, steps.replace("pause", f"pause,{gate}"), before=as_user(OWNER), LD_PRELOAD=layer)
    reaches(gate)
    (where / "rst").chmod(mode)
    gate.touch()
    return job.wait(100).is_clean and all(runs(where / name) == "a10o6" for name in ["rst", *links])


require(all(is_saved(*case, "") for case in CASES.values()), "the control went wrong")
wrong = [name for name, case in CASES.items() if not is_saved(*case, copy_of_layer())]
verdict(not wrong, f"a name lacks the save: {wrong or 'never'}")
