#!/usr/bin/python3
"""Row 1, and docs/folder.md: with SHEAF_KEEP=1, a save that the disk has spoilt gets UNAVAILABLE. Every read of the new description gives
EIO, so no restart could use that checkpoint. With CONTROL=1 the disk is sound."""

import errno
import os

from trap import ALWAYS, OK, UNAVAILABLE, Folder, MiB, Trap, kept, name, save, saves, verdict, whole

is_sound = bool(os.environ.get("CONTROL"))
load, folder = whole(MiB), Folder(SHEAF_KEEP="1")
saves(folder, load, "f", 1)
bad_disk = {}
if not is_sound:
    bad_disk = Trap(folder).on("read f.sheaf/@(.work/save-*|2)/description", "fail", errno.EIO, span=ALWAYS).env
saved = save(folder, load, "f", 2, **bad_disk)
newest = kept(folder, "f")[-1]
verdict(
    (saved.status, newest) == ((OK, 2) if is_sound else (UNAVAILABLE, 1)),
    f"the save gave {name(saved.status)}, and the newest checkpoint is {newest}",
)
