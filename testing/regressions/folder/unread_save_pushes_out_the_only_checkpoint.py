#!/usr/bin/python3
"""Rows 1 and 41. A file keeps one checkpoint, in a folder with room for two. The second save succeeds while its read-back is stuck.
Its files then stay stuck, or give EIO, and the next job is killed before it commits. The first checkpoint must still be there.
If they can be read by then, the next save must get the first one's room. Needs root, for a tmpfs."""

import errno
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from trap import ALWAYS, OK, Folder, Hung, Job, MiB, Trap, kept, may_not_fire, mounted, require, restart, verdict, whole

SIZE = 8 * MiB
SECOND = "read f.sheaf/@(.work/save-*|2)/*-*"
COMMIT = "create f.sheaf/.work/save-*/description"
# Only a save that has taken the first checkpoint's room gets so far.
may_not_fire(COMMIT)
load = whole(SIZE)


def case(files):
    """Whether the right checkpoint can be loaded in the end, and which there are."""
    with mounted("-t", "tmpfs", "-o", f"size={3 * SIZE - 3 * MiB}", "tmpfs") as place:
        folder = Folder(place, SHEAF_KEEP="1")
        trap = Trap(folder)
        with Job(folder, 1, 1, **trap.env) as job:
            require(job.save(load, "f", 1).status == OK, "the first save failed")
            trap.on(SECOND, "hold", span=ALWAYS)
            require(job.save(load, "f", 2).status == OK, "the second save failed")
            trap.go()
            job.leave()
        require(kept(folder, "f") == [1, 2], "the expiry was not put off")
        trap = Trap(folder)
        if files != "sound":
            trap.on(SECOND, "hold" if files == "stuck" else "fail", errno.EIO, span=ALWAYS)
            trap.on(COMMIT, "kill")
        with Job(folder, 1, 1, **trap.env) as job, suppress(Hung):
            job.save(load, "f", 3)
            trap.go()
        loaded = restart(folder, load, "f", 3 if files == "sound" else 1)
        return (loaded.status, loaded.wrong) == (OK, 0), f"{kept(folder, 'f')} if the files are {files}"


with ThreadPoolExecutor(3) as pool:
    held, found = zip(*pool.map(case, ["stuck", "unreadable", "sound"]), strict=True)
verdict(all(held), f"the folder keeps {', '.join(found)}")
