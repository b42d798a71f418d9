#!/usr/bin/python3
"""Promises 86, 103 and 1: another spelling of a saved file is never NOT_COMMITTED, a senseless setting is INVALID, and a success stays. A
user names RUN/f.sheaf or RUN/f.sheaf/2 as the folder to start from. The read is NOT_COMMITTED with no warning, so the model starts from
nothing. If RUN/f.sheaf/2 is named as the store, saves succeed there too, and are deleted when that checkpoint of RUN expires."""
import os

from trap import Folder, Job, MiB, NOT_COMMITTED, OK, kept, saves, verdict, whole

LOAD = whole(MiB)
IS_CONTROL = os.environ.get("CONTROL") == "1"
first, problems = Folder(), []
saves(first, LOAD, "f", 1, 2)

for part in "f.sheaf", "f.sheaf/2":
    with Job(Folder(SHEAF_FROM=str(first.dir if IS_CONTROL else first.dir / part)), 2) as job:
        if job.joined.status == OK and job.read(LOAD, "f").status == NOT_COMMITTED:
            problems.append(f"SHEAF_FROM=RUN/{part} gives NOT_COMMITTED")

inner = Folder(first.dir / ("branch" if IS_CONTROL else "f.sheaf/2"))
with Job(inner, 2) as job:
    is_saved = job.joined.status == OK and job.save(LOAD, "f", 7).status == OK
    job.leave()
saves(first, LOAD, "f", 3, 4, 5)
if is_saved and kept(inner, "f") != [7]:
    problems.append("a save to SHEAF_STORE=RUN/f.sheaf/2 succeeded, and RUN's next saves deleted it")
verdict(not problems, "; ".join(problems) or "the checkpoint was found, or the setting was refused")
