#!/usr/bin/python3
"""docs/reading.md: sheaf mount shows each file until it is stopped. Here the mount point is a directory inside the folder,
as after "cd run; mkdir view; sheaf mount view". The mount must work and stop, or be refused."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

require_root("force the unmount afterwards")
folder = Folder()
with Job(folder) as job:
    require(job.save(small_load(), "sea", 1).status == OK, "the save failed")
    job.leave()


def ends(process, seconds):
    return eventually(lambda: process.poll() is not None, seconds)


def troubles(point):
    point.mkdir()
    start = lambda *command: subprocess.Popen(command, env=os.environ | folder.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    mount = start(RELEASE / "sheaf", "mount", point)
    if not mount.stdout.readline():
        return None
    users = {"ls of the mount": start("ls", point), "cat of a file in it": start("cmp", point / "sea", point / "sea"),
             "sheaf ls": start(RELEASE / "sheaf", "ls")}
    try:
        eventually(lambda: all(user.poll() is not None for user in users.values()), 40)
        found = [f"{name} hangs for 40 s" for name, user in users.items() if user.poll() is None]
        mount.kill()
        return found + ([] if ends(mount, 15) else ["the mount outlives SIGKILL by 15 s"])
    finally:
        attempt("umount", "--force", "--no-canonicalize", point)
        for process in mount, *users.values():
            process.kill()
            process.wait()
        attempt("umount", "--lazy", "--no-canonicalize", point)


require(troubles(SCRATCH / "outside") == [], "a mount outside the folder does not work")
inside = troubles(folder.dir / "view")
verdict(not inside, "; ".join(inside or ["the mount works or is refused"]))
