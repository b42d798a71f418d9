#!/usr/bin/python3
"""Rows 13 and 40. A partial save commits checkpoint 2 while a file is being opened, and becomes the base of its draft. Checkpoint 2 then
loses its description and its own files, and keeps those that it has inherited. Nobody commits after that, so the close must succeed. With
CONTROL=1 checkpoint 2 is committed before the open, and loses the same files."""
import os
import sys

from steps import Folder, HERE, MiB, Steps, deal, exported, found_in, layout, verdict

sys.path.insert(0, str(HERE.parent / "folder"))
from trap import Trap, saves, whole

SIZE, IS_CONTROL = 4 * MiB, os.environ.get("CONTROL") == "1"
folder, update = Folder(), layout(deal(8192, 4096, 2), SIZE)
saves(folder, whole(SIZE), "f", 1)
inherited = {path.name for path in (folder.dir / "f.sheaf/1").rglob("*-*")}
if IS_CONTROL:
    saves(folder, update, "f", 2)
trap = Trap(folder).on("mkdir *draft*", "hold")
with Steps(folder, ["open a world new sheaf:f", f"write_all a 0+ {SIZE // 2} x", "pause written", "close a => close"],
           preload=[trap.env.pop("LD_PRELOAD")], **trap.env) as job:
    trap.wait()
    if not IS_CONTROL:
        saves(folder, update, "f", 2)
    trap.go(), job.reach("written")
    for path in found_in(folder.dir, "f.sheaf/2/**"):
        if path.is_file() and path.name not in inherited:
            path.unlink()
    job.go("written"), job.finish()
    verdict(not job.failures() and exported(folder, "f") == f"x*{SIZE}", f"the failures are {job.failures()} {job.err()[-200:]!r}")
