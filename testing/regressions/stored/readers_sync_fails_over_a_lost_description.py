#!/usr/bin/python3
"""Promises 40 and 60: damage costs only its own checkpoint, and a job's opens see each other's synced writes. The newest checkpoint has lost
its description. A job rewrites the file from nothing, and follows that through a second handle, which only reads. A reader that has
nothing but the damaged checkpoint to move on to must get an error from its sync."""
from steps import *

SAVE = ["open a world new sheaf:f", "write_all a 0+ 100 o", "close a"]
REWRITE = ["open a world new sheaf:f", "resize a 0", "write_all a 0+ 4 m", "sync a", "open r world read sheaf:f",
           "write_all a 0+ 4 n", "sync a", "sync r", "read_all r 0 8 => read", "close r", "close a"]


def rewrite(is_damaged):
    folder = Folder()
    take(folder, SAVE)
    if is_damaged:
        (folder.dir / "f.sheaf/1/description").unlink()
    job = take(folder, REWRITE)
    return job.failures(), job.of("read", "found")


def sync_fails_without_a_rewrite():
    folder = Folder()
    take(folder, SAVE)
    with Steps(folder, ["open r world read sheaf:f", "pause open", "sync r => sync"]) as job:
        job.reach("open")
        take(folder, SAVE)
        (folder.dir / "f.sheaf/2/description").unlink()
        job.go("open"), job.finish()
    return all(job.of("sync"))


RIGHT = ([], ["n*8"] * 2)
require(rewrite(False) == RIGHT, "the control, with no damage, went wrong")
if not sync_fails_without_a_rewrite():
    verdict(False, "a reader's sync has passed over a damaged checkpoint")
found = rewrite(True)
verdict(found == RIGHT, f"what failed, and what the reader saw: {found}")
