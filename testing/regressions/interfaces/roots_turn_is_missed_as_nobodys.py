#!/usr/bin/python3
"""Promises 12 and 34. Root saves 2 as `run/f` of the store DIR, and the commit is slow. If the owner of DIR/run saves 3 through that store meanwhile,
only one may succeed. DIR belongs to `nobody`, or the owner's job is in a user namespace that maps only himself. In the control neither is so."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o022)
NOBODY, CONTAINER, load = 65534, ["unshare", "--user", "--map-current-user"], whole(MiB)


def trouble(outer_owner, prefix=()):
    top = new_name()
    outer = Folder(directory(top, outer_owner, 0o755), SHEAF_FORMAT="flat")
    inner = Folder(directory(f"{top}/run", OWNER, 0o755), SHEAF_FORMAT="flat")
    with Job(inner, 2, wrap=lambda rank: [*as_user(OWNER), *prefix]) as owners:
        require(owners.save(load, "f", 1).status == OK, "the first save failed")
        trap = Trap(outer).on("rename * -> run/f.sheaf/2", "hold")
        with Job(outer, 2, **trap.env) as job:
            job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
            trap.wait()
            third = owners.save(load, "f", 3)
            trap.go()
            second = job.finish()
    shown = [number for number in (1, 2, 3) if (inner.dir / "f").read_bytes() == image(MiB, number)]
    if [second.status, third.status].count(OK) != 1:
        return f"save 3 gave {name(third.status)}, save 2 then gave {name(second.status)}, and the flat file is checkpoint {shown}"


require(not trouble(0), "the control failed")
found = {"DIR is nobody's": trouble(NOBODY)}
if not attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    found["in a user namespace"] = trouble(0, CONTAINER)
verdict(not any(found.values()), found)
