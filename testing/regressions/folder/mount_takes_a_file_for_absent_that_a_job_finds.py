#!/usr/bin/python3
"""Promise 76: under `sheaf mount` an open gets the newest checkpoint, and damage is EIO. A program that is told "no such file" starts cold.
One file is only in SHEAF_FROM, below a directory. Another has a symbolic link in the place of FILE.sheaf. In the control the first is at the top."""
from trap import *

require_root("mount")
load, other = whole(MiB), Folder()
own = Folder(SHEAF_FROM=str(other.dir))
saves(other, load, "top", 1), saves(other, load, "run/f", 1), saves(own, load, "moved", 1)
(own.dir / "moved.sheaf").rename(SCRATCH / "elsewhere")
(own.dir / "moved.sheaf").symlink_to(SCRATCH / "elsewhere")
require([restart(own, load, file).status for file in ("run/f", "moved")] == [OK, INVALID], "a job finds something else")
place = SCRATCH / "mount"
place.mkdir()


def opening(file):
    try:
        return "its bytes" if (place / file).read_bytes() == image(MiB, 1) else "other bytes"
    except OSError as error:
        return errno.errorcode[error.errno]


mount = subprocess.Popen([RELEASE / "sheaf", "mount", place], env=os.environ | own.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
try:
    mount.stdout.readline()
    found = {file: opening(file) for file in ("top", "run/f", "moved")}
finally:
    mount.terminate(), mount.wait()
require(found["top"] == "its bytes", "the control failed")
verdict(found["run/f"] == "its bytes" and found["moved"] == "EIO", found)
