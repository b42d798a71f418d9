#!/usr/bin/python3
"""Promises 23 and 25: a job that is killed must not stop its successor. A team shares DIR as docs/folder.md says, by a default access
control list. A colleague's job dies in its commit of `run/f` through the store DIR. The owner then saves `f` through the store DIR/run.
In the control the team shares by its group alone."""
import pwd
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
colleague, load = pwd.getpwnam("nobody"), whole(MiB)


def team(uid):
    return lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={colleague.pw_gid}", "--clear-groups"]


def next_save(has_list):
    outer = Folder(directory(f"shared-{has_list}", OWNER, 0o775))
    os.chown(outer.dir, OWNER, colleague.pw_gid)
    entries = [(0x01, 7, -1), (0x04, 7, -1), (0x08, 7, colleague.pw_gid), (0x10, 7, -1), (0x20, 5, -1)]
    for kind in ["access", "default"] * has_list:
        os.setxattr(outer.dir, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    with Job(outer, 2, wrap=team(OWNER)) as job:
        require(job.save(load, "run/f", 1).status == OK, "the first save failed")
        job.leave()
    trap = Trap(outer).on("rename * -> run/f.sheaf/2", "kill")
    run("chmod", "-R", "a+rwX", trap.dir)
    with Job(outer, 1, 1, wrap=team(colleague.pw_uid), **trap.env) as job, suppress(Hung):
        job.save(load, "run/f", 2)
    require(trap.hits(), "the colleague's job did not die")
    with Job(Folder(outer.dir / "run"), 2, wrap=team(OWNER)) as job:
        return job.save(load, "f", 2)


require(next_save(False).status == OK, "the control failed")
saved = next_save(True)
verdict(saved.status == OK, f"the owner's save gave {name(saved.status)} after {saved.seconds} s: {saved.error}")
