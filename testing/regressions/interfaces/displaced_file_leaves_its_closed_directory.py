#!/usr/bin/python3
"""Promise 79. A team shares the directory `run`, which is closed to others. The owner puts a file at `run/f` just as a colleague's save takes
that name. docs/folder.md says that it is moved to `DIR/FILE.displaced-…`. No stranger may get to read it. In the control the owner saves."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
load, SECRET = whole(MiB), "the team's secret"


def leaks(uid):
    folder = Folder(directory(f"top-{uid}", OWNER, 0o2775), SHEAF_FORMAT="flat")
    closed = directory(f"top-{uid}/run", OWNER, 0o2770)
    trap = Trap(folder)
    run("chmod", "-R", "a+rwX", trap.dir)
    with Job(folder, 2, wrap=lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={OWNER}"], **trap.env) as job:
        require(job.save(load, "run/f", 1).status == OK, "the first save failed")
        trap.on("@(rename|exchange) * -> run/f", "hold")
        job.call("fill", 2), job.start("write", "run/f", 2)
        trap.wait()
        run(*as_user(OWNER), "sh", "-c", f'cd {closed} && echo "{SECRET}" > new && mv new f')
        trap.go()
        job.finish()
    return attempt(*as_user(STRANGER), "grep", "-rls", SECRET, folder.dir).stdout.split()


require(not leaks(OWNER), "the control failed")
found = leaks(47003)
verdict(not found, f"a stranger can read the file at: {found}")
