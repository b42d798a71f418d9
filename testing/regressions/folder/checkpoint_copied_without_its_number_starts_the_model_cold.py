#!/usr/bin/python3
"""Rows 37 and 86, and docs/settings.md: a restart that has been put in place by hand is never NOT_COMMITTED.

The guide says to `cp -r` a checkpoint's directory into another folder's `ocean.sheaf/`. If that does not exist yet, `cp` succeeds, and puts
the checkpoint's files straight into it. If it does exist, a copy of all `ocean.sheaf` lands one level too deep. Either way a restart gets
NOT_COMMITTED, so the model starts from nothing. With CONTROL=1 each command finds the directory as it needs it.
"""

import os

from trap import NOT_COMMITTED, Folder, Job, MiB, run, saves, verdict, whole

LOAD = whole(MiB)
CONTROL = bool(os.environ.get("CONTROL"))
first, problems = Folder(), []
saves(first, LOAD, "ocean", 70)

for source, needs_directory in ("ocean.sheaf/70", True), ("ocean.sheaf", False):
    other = Folder()
    if needs_directory == CONTROL:
        (other.dir / "ocean.sheaf").mkdir()
    run("cp", "-r", first.dir / source, f"{other.dir}/ocean.sheaf/")
    with Job(other, 2) as job:
        if job.read(LOAD, "ocean").status == NOT_COMMITTED:
            problems.append(f"after `cp -r RUN/{source} NEW/ocean.sheaf/` a restart gets NOT_COMMITTED")
verdict(not problems, "; ".join(problems) or "the checkpoint is found, or the read is refused")
