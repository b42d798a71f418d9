#!/usr/bin/python3
"""Rows 135 and 84: a save needs room only for the new checkpoint beside the kept ones, and a slow storage target fails none.
The folder has that room and 16 MiB more. One sync of a rank on the first node takes 3 s, so its leader writes that rank's bytes
again. The second node's writes are as slow, and come last. The file that was given up must not keep them from fitting.
With CONTROL=1 that sync is prompt."""
import os
import time

from trap import ALWAYS, Folder, Job, MiB, OK, Trap, mounted, name, require, restart, verdict, whole

SIZE = 128 * MiB
CONTROL = os.environ.get("CONTROL") == "1"
load = whole(SIZE, 4)

with mounted("-t", "tmpfs", "-o", f"size={2 * SIZE + 16 * MiB}", "tmpfs") as place:
    folder = Folder(place, SHEAF_KEEP="1")
    first, second = Trap(folder), Trap(folder)
    with Job(folder, 4, 2, wrap=lambda rank: first.only(1)(rank) or second.only(2, 3)(rank)) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        if not CONTROL:
            first.on("fsync */save-*/*", "hold")
        second.on("write */save-*/*", "hold", span=ALWAYS)
        job.call("fill", 2)
        job.start("write", "f", 2)
        second.wait()
        time.sleep(3)
        first.go(), second.go()
        saved = job.finish()
        job.leave()
    found = restart(folder, load, "f")
verdict((saved.status, found.status, found.number, found.wrong) == (OK, OK, 2, 0),
        f"a save of {SIZE // MiB} MiB with room for {SIZE // MiB + 14} gave {name(saved.status)} after {saved.seconds} s")
