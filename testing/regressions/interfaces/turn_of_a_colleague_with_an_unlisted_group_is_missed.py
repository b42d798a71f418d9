#!/usr/bin/python3
"""Promises 12 and 34. A colleague may write the store DIR/run through a group that his job has, but that this machine's database does not
list for him, as after `newgrp`, under pam_group, or with a stale cache. He saves 2 as `run/f` of the store DIR, and is slow at his commit.
If the owner's save of 3 succeeds meanwhile, his must fail. In the control the machine does not know him at all."""
import pwd
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
load = whole(MiB)


def trouble(uid):
    colleague = ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={OWNER}"]
    outer = Folder(directory(f"scratch-{uid}", 0, 0o1777), SHEAF_FORMAT="flat")
    inner = Folder(directory(f"scratch-{uid}/run", OWNER, 0o770), SHEAF_FORMAT="flat")
    with Job(inner, 2, wrap=lambda rank: as_user(OWNER)) as owners:
        require(owners.save(load, "f", 1).status == OK, "the first save failed")
        trap = Trap(outer).on("rename * -> run/f.sheaf/2", "hold")
        run("chmod", "-R", "a+rwX", trap.dir)
        with Job(outer, 2, wrap=lambda rank: colleague, **trap.env) as job:
            job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
            trap.wait()
            third = owners.save(load, "f", 3)
            trap.go()
            second = job.finish()
    shown = [number for number in (1, 2, 3) if (inner.dir / "f").read_bytes() == image(MiB, number)]
    if [second.status, third.status].count(OK) != 1:
        return f"save 3 gave {name(third.status)}, save 2 then gave {name(second.status)}, and the flat file is checkpoint {shown}"


require(not trouble(47003), "the control failed")
why = trouble(pwd.getpwnam("nobody").pw_uid)
verdict(not why, why or "one of the two saves succeeded")
