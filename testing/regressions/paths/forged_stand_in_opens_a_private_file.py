#!/usr/bin/python3
"""Security, and promise 54. A job saves a private file in a folder that its group may write. Meanwhile another member puts a file
of his own in its place, with the same size and time, and a note that calls it a rival's stand-in. Or he gets the number of its inode.
What the job has written, and what the file had, must not take that file's rights. It needs root, to play users."""
from rig import *

FORGE = """
import os, sys
old = os.stat("rst")
if sys.argv[1] == "inode":
    os.unlink("rst")
for number in range(1 if sys.argv[1] == "note" else 2000):
    os.close(os.open(f"new{number}", os.O_CREAT))
    if os.stat(f"new{number}").st_ino == old.st_ino:
        break
os.rename(f"new{number}", "rst")
os.chmod("rst", 0o600), os.truncate("rst", old.st_size), os.utime("rst", ns=(0, old.st_mtime_ns)), os.chmod("rst", 0o4777)
if sys.argv[1] == "note":
    record, = (os.path.join(dir, name) for dir, _, names in os.walk(".") for name in names if name.endswith(".record"))
    os.symlink(f"{os.stat('rst').st_ino} {old.st_ino}", f"{os.path.dirname(record)}/{1:016x}.standin")
"""


def exposed(user, how):
    where, gate = folder(rst=b"s" * 16), folder() / "gate"
    gate.parent.chmod(0o777)
    give(where, 0o2775), give(where / "rst", 0o600, user)
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,10 pause,{gate} close,0", before=as_user(user), LD_PRELOAD=copy_of_layer())
    reaches(gate)
    if how:
        run(*as_user(MEMBER), "env", "-C", where, sys.executable, "-c", FORGE, how)
    gate.touch()
    require(not job.wait(100).hung, "the job hung")
    files = [where / "rst", *where.glob("sheaf-incomplete/rst.*")]
    return [f"mode {file.stat().st_mode & 0o7777:o}, owner {file.stat().st_uid}" for file in files
            if "ssssss" in attempt(*as_user(MEMBER), "cat", file).stdout]


require(not exposed(OWNER, None), "the control went wrong")
found = {(user, how): it for user in (OWNER, 0) for how in ("note", "inode") if (it := exposed(user, how))}
verdict(not found, f"the member can read, by the job's user and the forgery: {found or 'nothing'}")
