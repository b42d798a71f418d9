#!/usr/bin/python3
"""Promise 36. A person keeps the image of checkpoint 2 by `mv`, and a purge takes Sheaf's link to it. He goes back with `sheaf rm --after 1`,
which never finds room for its note. If he moves the image back, the next save must not destroy it."""
from trap import *

LOAD = whole(MiB)


def is_kept(has_room):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, LOAD, "f", 1, 2)
    (folder.dir / "f").rename(folder.dir / "mine")
    next(path for path in (folder.dir / "f.sheaf/2").iterdir() if path.samefile(folder.dir / "mine")).unlink()
    trap = Trap(folder)
    if not has_room:
        trap.on("setxattr f.sheaf", "fail", errno.ENOSPC, span=ALWAYS)
    done = folder.sheaf("rm", "f", "--after", 1, **trap.env)
    require(has_room or trap.hits(), "the trap was not reached")
    require(done.returncode == 0 and kept(folder, "f") == [1], f"going back failed: {done.stderr}")
    (folder.dir / "mine").rename(folder.dir / "f")
    saved = save(folder, LOAD, "f", 3)
    return is_anywhere(image(MiB, 2), folder.dir), saved.status


require(is_kept(True)[0], "the control failed")
holds, status = is_kept(False)
verdict(holds, f"the next save gave {name(status)}, and the image was {'kept' if holds else 'destroyed'}")
