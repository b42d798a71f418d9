#!/usr/bin/python3
"""Rows 130 and 38: if a job dies just after a commit, the next restart brings DIR/FILE up to date, and `.work` may be deleted meanwhile.
The restart reads all of checkpoint 2 in 8 s, and leaves. One reader would need 32 s for that. With CONTROL=1 `.work` is not deleted."""
import os
import shutil

from trap import HERE, Folder, Job, MiB, OK, eventually, image, kept, killed_save, require, saves, shim, verdict, whole

SIZE = 32 * MiB
folder, load = Folder(SHEAF_FORMAT="flat"), whole(SIZE)
saves(folder, load, "f", 1)
killed_save(folder, load, "f", 2, "rename * -> f.sheaf/2", "killafter")
require(kept(folder, "f") == [1, 2] and (folder.dir / "f").read_bytes() == image(SIZE, 1), "the job did not die just after its commit")
if not os.environ.get("CONTROL"):
    shutil.rmtree(folder.dir / "f.sheaf/.work")

with Job(folder, 2, LD_PRELOAD=str(shim(HERE / "second_a_mebibyte.c"))) as job:
    read = job.read(load, "f")
    job.leave()
    require(eventually(lambda: all(rank.poll() is not None for rank in job.ranks), 300), "the job has not left")
require((read.status, read.number, read.wrong) == (OK, 2, 0), f"the restart: {read}")
shown = [number for number in (1, 2) if (folder.dir / "f").read_bytes() == image(SIZE, number)]
verdict(shown == [2], f"a job has restarted from checkpoint 2 in {read.seconds} s and has left, and the flat file is checkpoint {shown}")
