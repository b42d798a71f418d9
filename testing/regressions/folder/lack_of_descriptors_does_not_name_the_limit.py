#!/usr/bin/python3
"""Promise 122: a call that lacks descriptors succeeds, or fails on all ranks and names `ulimit -n`.

Rank 0 has used up its descriptors. Only an error of a socket gets the advice, and in a folder it is a file that cannot be opened.

CONTROL=1 leaves the limit as it is."""
import os
import time
import resource

from trap import Folder, Job, MiB, OK, name, require, verdict, whole

folder, load = Folder(), whole(MiB)
with Job(folder, 2, 2, patience=100) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    if os.environ.get("CONTROL") != "1":
        # The save's chores end, and close their files.
        time.sleep(2)
        used = {int(number) for number in os.listdir(f"/proc/{job.ranks[0].pid}/fd")}
        job.call("rlimit", 0, resource.RLIMIT_NOFILE, min(set(range(len(used) + 1)) - used))
    saved = job.call("write", "f", 2)
verdict(saved.status == OK or "ulimit -n" in saved.error, f"the save gives {name(saved.status)} after {saved.seconds} s: {saved.error}")
