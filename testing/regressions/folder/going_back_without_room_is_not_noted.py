#!/usr/bin/python3
"""Promises 33 and 36. A person keeps the image of checkpoint 2 by `mv`, and a purge takes Sheaf's link to it. He goes back with `sheaf rm --after 1`,
which at first finds no room for its note. If he moves the image back, the next save must not destroy it.
Where there is never room for the note, the command must work all the same, and warn."""
from trap import *

LOAD = whole(MiB)


def go_back(refusals):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, LOAD, "f", 1, 2)
    (folder.dir / "f").rename(folder.dir / "mine")
    next(path for path in (folder.dir / "f.sheaf/2").iterdir() if path.samefile(folder.dir / "mine")).unlink()
    trap = Trap(folder).on("setxattr f.sheaf", "fail", errno.ENOSPC, span=refusals)
    done = folder.sheaf("rm", "f", "--after", 1, **trap.env)
    require(trap.hits(), "the trap was not reached")
    require(done.returncode == 0 and kept(folder, "f") == [1], f"going back failed: {done.stderr}")
    return folder, done.stderr


folder, _ = go_back(1)
(folder.dir / "mine").rename(folder.dir / "f")
save(folder, LOAD, "f", 3)
is_kept = is_anywhere(image(MiB, 2), folder.dir)
_, said = go_back(ALWAYS)
verdict(is_kept and "move it back" in said, f"the image was {'kept' if is_kept else 'destroyed'}, and with no room at all rm said {said!r}")
