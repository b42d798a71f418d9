#!/usr/bin/python3
"""Row 135: a save needs room only for the new checkpoint beside the kept ones. The folder has room for an image and a quarter.
Two writes of a flat save fail, each once: one to its image, and one while that image is moved to a new file. With room for a copy, the save
gets over both. It must here too, and not give SHEAF_NO_SPACE. With CONTROL=1 only the first write fails."""
import errno
import os

from trap import Folder, Job, MiB, NAMES, OK, Trap, eventually, mounted, require, verdict, whole

SIZE = 64 * MiB

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 5 // 4}", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat")
    trap = Trap(folder).on("write */unsealed.*", "fail", errno.EIO).on(f"truncate */{'?' * 16}-1-0-0", "hold")
    with Job(folder, 4, 2, **trap.env) as job:
        job.call("load", whole(SIZE, 4))
        job.call("fill", 1)
        job.start("write", "f", 1)
        require(eventually(lambda: len(trap.hits()) == 2, 60), "the image was not cut")
        if not os.environ.get("CONTROL"):
            trap.on("write *-0-0.*", "fail", errno.EIO)
        trap.go()
        save = job.finish()
        verdict(save.status == OK, f"the save gives {NAMES[save.status]} after {save.seconds} s and {len(trap.hits()) - 1} failed writes")
