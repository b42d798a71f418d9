#!/usr/bin/python3
"""Promises 12 and 34. The owner saves 2 as `f` of his store DIR/run, whose .sheaf is closed, and the commit is slow. If a colleague saves 3
as `run/f` of the store DIR meanwhile, only one may succeed."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
COLLEAGUE, load = 47003, whole(MiB)
colleague = ["setpriv", f"--reuid={COLLEAGUE}", f"--regid={COLLEAGUE}", f"--groups={OWNER}"]
outer = Folder(directory("top", COLLEAGUE, 0o755))
inner = Folder(directory("top/run", OWNER, 0o775))
directory("top/run/.sheaf", OWNER, 0o700)
trap = Trap(inner).on("rename * -> f.sheaf/2", "hold")
run("chmod", "-R", "a+rwX", trap.dir)
with Job(inner, 2, wrap=lambda rank: as_user(OWNER), **trap.env) as owners:
    require(owners.save(load, "f", 1).status == OK, "the first save failed")
    owners.call("fill", 2), owners.start("write", "f", 2)
    trap.wait()
    with Job(outer, 2, wrap=lambda rank: colleague) as job:
        third = job.save(load, "run/f", 3)
    trap.go()
    second = owners.finish()
verdict([second.status, third.status].count(OK) == 1, f"save 3 gave {name(third.status)}, and save 2 then gave {name(second.status)}")
