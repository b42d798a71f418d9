#!/usr/bin/python3
"""Promises 12 and 34. A colleague, whose job is in a user namespace that maps only himself, saves 2 as `run/f` of the sticky store DIR, and is slow.
If the owner of DIR/run saves 3 through that store meanwhile, only one may succeed. In the control there is no namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
COLLEAGUE, TEAM, CONTAINER, load = 47003, 47100, ["unshare", "--user", "--map-current-user"], whole(MiB)


def member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"]


def trouble(prefix):
    top = new_name()
    outer = Folder(directory(top, 0, 0o1777), SHEAF_FORMAT="flat")
    inner = Folder(directory(f"{top}/run", OWNER, 0o755), SHEAF_FORMAT="flat")
    os.chown(inner.dir, OWNER, TEAM)
    inner.dir.chmod(0o2775)
    with Job(inner, 2, wrap=lambda rank: member(OWNER)) as owners:
        require(owners.save(load, "f", 1).status == OK, "the first save failed")
        trap = Trap(outer).on("rename * -> run/f.sheaf/2", "hold")
        run("chmod", "-R", "a+rwX", trap.dir)
        with Job(outer, 2, wrap=lambda rank: member(COLLEAGUE) + prefix, **trap.env) as job:
            job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
            trap.wait()
            third = owners.save(load, "f", 3)
            trap.go()
            second = job.finish()
    shown = [number for number in (1, 2, 3) if (inner.dir / "f").read_bytes() == image(MiB, number)]
    if [second.status, third.status].count(OK) != 1:
        return f"save 3 gave {name(third.status)}, save 2 then gave {name(second.status)}, and the flat file is checkpoint {shown}"


if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
require(not trouble([]), "the control failed")
why = trouble(CONTAINER)
verdict(not why, why or "one of the two saves succeeded")
