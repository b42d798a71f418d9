#!/usr/bin/python3
"""Row 74: after `sheaf rm --after`, a partial save by a job that last saved what was removed gets CONFLICT.

A job saves 10, 20 and 30, and the file goes back to 20. Its partial save of 40 then succeeds, and mixes its state with that of 20, if
the job has read some bytes of checkpoint 10 since its last save, or if its successor has saved 35. With CONTROL=1 neither happens.
"""
import os

from trap import CONFLICT, NAMES, OK, Folder, Job, MiB, deal, layout, require, saves, verdict, whole

ALL, HALF = whole(MiB), layout(deal(MiB // 2, 65536, 2), MiB)
wrong = []
for case in "a read of 10", "another job's save":
    folder, trigger = Folder(SHEAF_KEEP="5"), None if os.environ.get("CONTROL") else case
    with Job(folder, 2, 1) as job:
        require(all(job.save(ALL, "f", number).status == OK for number in (10, 20, 30)), "a save fails")
        require(trigger != "a read of 10" or job.read(HALF, "f", 10).status == OK, "the read fails")
        require(folder.sheaf("rm", "f", "--after", 20).returncode == 0, "going back fails")
        if trigger == "another job's save":
            saves(folder, HALF, "f", 35)
        if (saved := job.save(HALF, "f", 40)).status != CONFLICT:
            wrong.append(f"after {case} the partial save gets {NAMES[saved.status]}")
verdict(not wrong, "; ".join(wrong) or "both partial saves get CONFLICT")
