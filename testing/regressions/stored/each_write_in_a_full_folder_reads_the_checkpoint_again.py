#!/usr/bin/python3
"""Promises 135 and 46. A file keeps one checkpoint, in a folder with room for two, and a job is killed just after a commit. To make room,
the next save reads the newest checkpoint, which is to cost one reading by one process. Here four ranks make that save through MPI-IO,
in small independent writes. With CONTROL=1 they use the C library. Needs root, for a tmpfs."""
import os
import sys

from steps import HERE, OK, SCRATCH, Folder, Job, MiB, Steps, require, shim, verdict

sys.path.insert(0, str(HERE.parent / "folder"))
from trap import kept, killed_save, mounted, saves, whole

SIZE, RANKS, WRITES = 16 * MiB, 4, 16
log, slow = SCRATCH / "reads", shim(HERE / "counted_reads.c")
settings = {"SLOW_FILES": "*/f.sheaf/2/*", "SLOW_LOG": str(log)}
with mounted("-t", "tmpfs", "-o", f"size={3 * SIZE - 8 * MiB}", "tmpfs") as place:
    folder = Folder(place, SHEAF_KEEP="1")
    saves(folder, whole(SIZE), "f", 1)
    killed_save(folder, whole(SIZE, 1), "f", 2, "rename f.sheaf/1 -> *")
    require(kept(folder, "f") == [1, 2], "the expiry was not missed")
    if os.environ.get("CONTROL"):
        with Job(folder, RANKS, LD_PRELOAD=str(slow), **settings) as job:
            require(job.save(whole(SIZE, RANKS), "f", 3).status == OK, "the save failed")
    else:
        writes = [f"write a {at}+ {SIZE // WRITES // RANKS} c" for at in range(0, SIZE, SIZE // WRITES)]
        with Steps(folder, ["open a world new sheaf:f", "resize a 0", *writes, "close a"], RANKS, preload=[slow], **settings) as job:
            require(not job.finish().failures(), f"the save failed: {job.err()[-300:]}")
readings = round(sum(map(int, log.read_text().split())) / SIZE)
verdict(readings <= 1, f"the checkpoint was read {readings} times")
