#!/usr/bin/python3
"""docs/folder.md: in a folder that is at its quota of files, a job restarts. Lustre frees a removed file only in the background.
Here every creation is refused until 3 s after Sheaf has first given up a file of its reserve."""
import errno
import time
from concurrent.futures import ThreadPoolExecutor

from trap import ALWAYS, OK, Folder, Job, MiB, Trap, eventually, name, require, saves, verdict, whole

folder = Folder()
load = whole(MiB)
saves(folder, load, "f", 1)
reserve = folder.dir / ".sheaf/reserve"
reserved = len(list(reserve.iterdir()))
trap = Trap(folder).on("@(create|mkdir) *", "fail", errno.EDQUOT, span=ALWAYS)


def free_the_quota_late() -> None:
    require(eventually(lambda: len(list(reserve.iterdir())) < reserved, 60), "the reserve was not used")
    time.sleep(3)
    (trap.dir / "rules").write_text("")


with ThreadPoolExecutor() as pool:
    freeing = pool.submit(free_the_quota_late)
    with Job(folder, 2, **trap.env) as job:
        outcome = job.read(load, "f") if job.joined.status == OK else job.joined
    freeing.result()
verdict(outcome[:3] == (OK, 1, 0), f"the restart gave {name(outcome.status)}: {outcome.error}")
