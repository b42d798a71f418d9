#!/usr/bin/python3
"""Row 74: after `sheaf rm --after`, a partial save by a job that last saved what was removed gets CONFLICT.

A job saves 10, 20 and 30, and the file goes back to 20. Its successor saves the first half as 30, 31 and 32, so the new 30 expires.
The old job's partial save of the same half then succeeds, and puts its state beside that of 20. With CONTROL=1 the new 30 is still kept.
"""
import os

from trap import CONFLICT, NAMES, OK, Folder, Job, MiB, deal, layout, require, saves, verdict, whole

ALL, HALF = whole(MiB), layout(deal(MiB // 2, 65536, 2), MiB)
found = {}
for format in "segments", "flat":
    folder = Folder(SHEAF_FORMAT=format)
    with Job(folder, 2, 1) as job:
        require(all(job.save(ALL, "f", number).status == OK for number in (10, 20, 30)), "a save fails")
        require(folder.sheaf("rm", "f", "--after", 20).returncode == 0, "going back fails")
        saves(folder, HALF, "f", *(30, 31) if os.environ.get("CONTROL") else (30, 31, 32))
        found[format] = NAMES[job.save(HALF, "f", 40).status]
        is_of_20 = job.read(layout([[(MiB // 2, MiB // 2)]], MiB), "f", 0, 20).wrong == 0
verdict(set(found.values()) == {NAMES[CONFLICT]}, f"the partial save gives {found}; the other half is that of 20: {is_of_20}")
