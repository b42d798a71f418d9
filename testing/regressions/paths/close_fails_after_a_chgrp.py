#!/usr/bin/python3
"""Promises 50 and 54. While a job has its file open, root gives that a group which the job's user is not in. The close must succeed.
Where it cannot keep the group, it must say so, keep the hard links, and let nobody gain. It needs root, to play a user."""
from rig import *

OTHER_GROUP = 61003
SAVE = "open,0,world,w,rst put,0,a,0,10 pause close,0"


def after(steps, is_linked=False):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    file = where / "rst"
    give(where, 0o755), give(file, 0o664)
    if is_linked:
        os.link(file, where / "latest")
    job = Mpi("mpich", 1, where, steps.replace("pause", f"pause,{gate}"), before=as_user(OWNER), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    os.chown(file, -1, OTHER_GROUP)
    gate.touch()
    errors = job.wait(100).errors + ["hung"] * job.hung
    is_whole = not is_linked or file.samefile(where / "latest")
    return errors, runs(file), is_whole, file.stat().st_gid, oct(file.stat().st_mode & 0o777), "its old group" in job.err


CASES = {
    "alone": (after(SAVE), ([], "a10o6", True, GROUP, "0o644", True)),
    "with a second link": (after(SAVE, True), ([], "a10o6", True, OTHER_GROUP, "0o664", False)),
    "beside a descriptor": (after(f"fopen,1,rst {SAVE}", True), ([], "a10o6", True, OTHER_GROUP, "0o664", False)),
    "beside a descriptor, with one name": (after(f"fopen,1,rst {SAVE}"), ([], "a10o6", True, OTHER_GROUP, "0o664", False)),
    "with no write": (after("fopen,1,rst open,0,world,w,rst pause close,0", True), ([], "o16", True, OTHER_GROUP, "0o664", False)),
}
wrong = {case: found for case, (found, due) in CASES.items() if found != due}
verdict(not wrong, f"the errors, the file, whether the link is kept, the group, the mode and whether there was a notice: {wrong or 'as due'}")
