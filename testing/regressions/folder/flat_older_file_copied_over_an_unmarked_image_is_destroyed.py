#!/usr/bin/python3
"""docs/folder.md: "The edited file is yours". The file system keeps no extended attributes. A person puts an older file of their
own in place by `cp -p`, which writes into the image and sets its time back, and deletes the original. Then comes a save."""
from trap import *

SIZE = 2 * MiB
load, mine = whole(SIZE), image(SIZE, 77)


def survives(age):
    folder = Folder(SHEAF_FORMAT="flat")
    without_marks = Trap(folder).on("[gs]etxattr *", "fail", errno.EOPNOTSUPP, span=ALWAYS)
    original = folder.dir / "mine"
    original.write_bytes(mine)
    os.utime(original, (time.time() - age,) * 2)
    saves(folder, load, "f", 1, 2, **without_marks.env)
    require(without_marks.hits() and "user.sheaf" not in os.listxattr(folder.dir / "f"), "the image has a mark")
    run("cp", "-p", original, folder.dir / "f")
    original.unlink()
    saved = save(folder, load, "f", 3, **without_marks.env)
    return saved.status == CONFLICT and (folder.dir / "f").read_bytes() == mine


# Only a file system that says when a file was made lets Sheaf notice a time that is set back by little.
ages = [86400] + [2] * (run("stat", "--format=%W", SCRATCH).strip() != "0")
losses = [age for age in ages if not survives(age)]
verdict(not losses, f"the save replaced files that were older by these seconds: {losses}")
