#!/usr/bin/python3
"""Promise 1: NFS lets a write report that an earlier one was dropped for lack of room, and the next sync then succeeds.
The close must fail and leave the last checkpoint, or commit the right bytes."""
from steps import HERE, Folder, MiB, exported, require, shim, take, verdict


def save(letter, **settings):
    return take(folder, ["open a world new sheaf:f", f"write a 0 {48 * MiB} {letter}", "close a"], ranks=1, **settings).failures()


folder = Folder(SHEAF_COMPRESS="off")
require(not save("a"), "the first save failed")
failures = save("b", preload=[shim(HERE / "briefly_full.c")], AS_NFS="1")
found = exported(folder, "f")
verdict(found == f"{'a' if failures else 'b'}*{48 * MiB}", f"{failures} failed, and the file is {found}")
