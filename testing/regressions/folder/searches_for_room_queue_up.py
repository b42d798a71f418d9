#!/usr/bin/python3
"""Rows 21 and 135. A full folder has 40 other files, and one pass over their descriptions takes two seconds. A job was killed before its
older checkpoint expired, and the next writes through MPI-IO. Many of its writes find the folder full at once, and they must not wait for
one pass each. With CONTROL=1 the folder has room. Needs root, for a tmpfs."""

import os
import sys
from pathlib import Path

from trap import HERE, OK, Folder, Job, MiB, kept, killed_save, may_not_fire, mounted, require, saves, shim, verdict, whole

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "stored"))
from steps import Steps

SIZE, OTHERS, PASS = 64 * MiB, 40, 2
room = 2 * SIZE + 4 * MiB
if os.environ.get("CONTROL") == "1":
    room += 2 * SIZE
    may_not_fire("slow_neighbours.c")

with mounted("-t", "tmpfs", "-o", f"size={room}", "tmpfs") as place:
    folder, small = Folder(place, SHEAF_KEEP="1"), whole(4096, 1)
    with Job(folder, 1, 1) as job:
        require(all(job.save(small, f"other{index}", 1).status == OK for index in range(OTHERS)), "a small save failed")
        job.leave()
    saves(folder, whole(SIZE), "f", 1)
    killed_save(folder, whole(SIZE, 1), "f", 2, "rename f.sheaf/1 -> *")
    require(kept(folder, "f") == [1, 2], "the expiry was not cut short")
    writes = [f"write a {at}+ {MiB} c" for at in range(0, SIZE, MiB)]
    steps = ["open a world new sheaf:f", "resize a 0", *writes, "close a"]
    with Steps(folder, steps, 1, preload=[shim(HERE / "slow_neighbours.c")]) as job:
        require(not job.finish(300).failures(), f"the job failed: {job.failures()}")
        longest = max(line["seconds"] for line in job.lines())
verdict(longest < 7 * PASS, f"a call took {longest:.0f} s, and one pass takes {PASS} s")
