#!/usr/bin/python3
"""Promises 2 and 3: a failed attempt never becomes visible. Rank 0 opens a file by itself and overwrites it, with a sync half way.
The folder is out of order during its close, which fails. When the folder is back, rank 1 opens the file, appends and closes, before
rank 0 has reached the folder again. Nothing of the failed close may show. In the control, rank 0 is the first to reach the folder.
In the second case both ranks have the file open together too, and it is rank 1 whose own handle fails."""
from steps import *

EACCES = 13


def program(failing, other):
    return [f"{failing}: open a self old sheaf:f", f"{failing}: write a 0 100 x", f"{failing}: sync a", f"{failing}: write a 100 100 x",
            "pause written", f"{failing}: close a => failed", "pause closed",
            f"{other}: open b self old sheaf:f", f"{other}: write b 200 8 n", f"{other}: close b => second"]


def newest(steps, is_late):
    folder = Folder()
    outage = Outage(folder, EACCES)
    take(folder, ["open a world new sheaf:f", "write_all a 0+ 100 o", "close a"])
    with Steps(folder, steps, **outage.settings) as job:
        job.reach("written")
        outage.switch(True)
        job.go("written"), job.reach("closed")
        require(all(job.of("failed")), "the close did not fail")
        failing = job.of("failed", "pid")[0]
        if is_late:
            send(failing, signal.SIGSTOP)
        outage.switch(False)
        if not is_late:
            eventually(lambda: not found_in(folder.dir, "**/drafts/*/records"), 30)
        job.go("closed")
        # A close may also wait until the failing rank can answer for its open.
        eventually(lambda: job.of("second"), 5)
        send(failing, signal.SIGCONT)
        job.finish()
    return exported(folder, "f")


require(newest(program(0, 1), False) == "o*200 n*8", "the control went wrong")
found = [newest(program(0, 1), True), newest(["open w world old sheaf:f", *program(1, 0)], True)]
verdict(set(found) <= {"o*200", "o*200 n*8"}, f"after a failed close that wrote x, and another that appended n, the file has {found}")
