#!/usr/bin/python3
"""Promises 2 and 3: a failed attempt never becomes visible. Rank 0 opens a file by itself and overwrites it, with a sync half way.
The folder is out of order during its close, which fails. When the folder is back, rank 1 opens the file, appends and closes, before
rank 0 has reached the folder again. Nothing of the failed close may show. In the control, rank 0 is the first to reach the folder."""
from steps import *

STEPS = ["0: open a self old sheaf:f", "0: write a 0 100 x", "0: sync a", "0: write a 100 100 x", "pause written", "0: close a => failed",
         "pause closed", "1: open b self old sheaf:f", "1: write b 200 8 n", "1: close b => second"]
EACCES = 13


def newest(is_rank_0_late):
    folder = Folder()
    outage = Outage(folder, EACCES)
    take(folder, ["open a world new sheaf:f", "write_all a 0+ 100 o", "close a"])
    with Steps(folder, STEPS, **outage.settings) as job:
        job.reach("written")
        outage.switch(True)
        job.go("written"), job.reach("closed")
        require(all(job.of("failed")), "the close did not fail")
        rank_0 = job.of("failed", "pid")[0]
        if is_rank_0_late:
            send(rank_0, signal.SIGSTOP)
        outage.switch(False)
        if not is_rank_0_late:
            eventually(lambda: not list((folder.dir / ".sheaf/drafts").glob("*/*/records")), 30)
        job.go("closed")
        # A close may also wait until rank 0 can answer for its open.
        eventually(lambda: job.of("second"), 20)
        send(rank_0, signal.SIGCONT)
        job.finish()
    return exported(folder, "f")


require(newest(False) == "o*200 n*8", "the control went wrong")
found = newest(True)
verdict(found in ("o*200", "o*200 n*8"), f"after a failed close that wrote x, and another that appended n, the file has {found}")
