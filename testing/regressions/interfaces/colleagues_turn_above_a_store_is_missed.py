#!/usr/bin/python3
"""Promise 4. A colleague, whom this machine does not know, may write the store DIR/run through its group. He saves 2 as `run/f` of the
store DIR, and is slow at his commit. His turn must not pass for a stranger's: if the owner's save of 3 succeeds meanwhile, his must fail."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
COLLEAGUE, load = 47003, whole(MiB)
colleague = ["setpriv", f"--reuid={COLLEAGUE}", f"--regid={COLLEAGUE}", f"--groups={OWNER}"]
outer = Folder(directory("scratch", 0, 0o1777))
inner = Folder(directory("scratch/run", OWNER, 0o770))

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
verdict([second.status, third.status].count(OK) == 1, f"save 3 gave {name(third.status)}, and save 2 then gave {name(second.status)}")
