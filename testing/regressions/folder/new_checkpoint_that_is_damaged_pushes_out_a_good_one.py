#!/usr/bin/python3
"""Row 41: a damaged checkpoint does not count towards `keep`, even if it is the one that has just been committed. A file keeps one.
Between the rename that commits the next and the expiry, that loses its description, or a file of it is cut short."""
import os

from trap import Folder, Job, MiB, Trap, kept, saves, verdict, whole


def cut_short(checkpoint):
    os.truncate(max(checkpoint.rglob("*-*"), key=lambda path: path.stat().st_size), 10)


def lose_description(checkpoint):
    (checkpoint / "description").unlink()


load, wrong = whole(4 * MiB), []
for format in "segments", "flat":
    for damage in cut_short, lose_description:
        folder = Folder(SHEAF_KEEP="1", SHEAF_FORMAT=format)
        saves(folder, load, "f", 1)
        trap = Trap(folder).on("rename * -> f.sheaf/2", "holdafter")
        with Job(folder, 2, **trap.env) as job:
            job.call("load", load), job.call("fill", 2), job.start("write", "f", 2), trap.wait()
            damage(folder.dir / "f.sheaf/2"), trap.go()
            job.finish(), job.leave()
        if 1 not in kept(folder, "f"):
            wrong.append(f"{format}, {damage.__name__}")
verdict(not wrong, f"the last good checkpoint has expired in {wrong}")
