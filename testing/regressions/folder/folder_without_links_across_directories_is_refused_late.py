#!/usr/bin/python3
"""Row 45. BeeGFS before 7.4 has hard links only within a directory. The join must refuse such a folder, before the model has computed
anything. A job of one rank still restarts from it."""
from pathlib import Path

from trap import INVALID, OK, Folder, Job, MiB, name, require, saves, shim, verdict, whole

fault = str(shim(Path(__file__).with_name("links_within_a_directory.c")))
folder = Folder()
saves(folder, whole(MiB), "f", 1)
with Job(folder, 4, 2, LD_PRELOAD=fault) as job:
    joined = job.joined.status
    if joined == OK:
        require(job.save(whole(MiB, 4), "f", 2).status != OK, "the save did not need such a link")
exported = folder.sheaf("export", "f", folder.dir / "copy", LD_PRELOAD=fault)
verdict(joined == INVALID and exported.returncode == 0, f"the join gives {name(joined)}, and an export {exported.returncode}")
