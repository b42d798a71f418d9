#!/usr/bin/python3
"""Row 10, and "Going back" in docs/deploy.md: partial saves are refused "until it has read the file again".

A job saves 10, 20 and 30, and the file goes back to 20. The job reloads two time levels by number, 20 and then 10. Its partial save is
still refused, and is told that it last read 30. 82c256a9 takes it. With CONTROL=1 it reads the two in the other order."""
import os

from trap import NAMES, OK, Folder, Job, MiB, deal, layout, require, verdict, whole

ALL, HALF = whole(MiB), layout(deal(MiB // 2, 65536, 2), MiB)
folder = Folder(SHEAF_KEEP="3")
with Job(folder, 2, 1) as job:
    require(all(job.save(ALL, "f", number).status == OK for number in (10, 20, 30)), "a save fails")
    require(folder.sheaf("rm", "f", "--after", 20).returncode == 0, "going back fails")
    require(all(job.read(ALL, "f", number).status == OK for number in ((10, 20) if os.environ.get("CONTROL") else (20, 10))), "no read")
    saved = job.save(HALF, "f", 30)
verdict(saved.status == OK, f"the partial save gives {NAMES[saved.status]} {saved.error}")
