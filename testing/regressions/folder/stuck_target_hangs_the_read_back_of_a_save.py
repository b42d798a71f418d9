#!/usr/bin/python3
"""Row 84: in `segments`, a stuck storage target neither fails nor hangs a save that inherits nothing from it. With SHEAF_KEEP=1, a target
sticks once one of a whole save's files has been synced on it. The rest of the folder answers.
With CONTROL=1 the file keeps two checkpoints."""
import os

from trap import ALWAYS, OK, Folder, Hung, Job, MiB, Trap, may_not_fire, name, saves, verdict, whole

FIRST_FILE = "read f.sheaf/.work/save-*/*-1-1-0"
PATIENCE = int(os.environ.get("PATIENCE", "50"))
load = whole(24 * MiB, 4)
folder = Folder(SHEAF_KEEP="2" if os.environ.get("CONTROL") else "1")
saves(folder, load, "f", 1)
trap = Trap(folder).on(FIRST_FILE, "hold", span=ALWAYS)
if os.environ.get("CONTROL"):
    # Only a save that reads its own files meets the stuck target.
    may_not_fire(FIRST_FILE)
with Job(folder, patience=PATIENCE, **trap.env) as job:
    try:
        saved = job.save(load, "f", 2)
    except Hung:
        verdict(False, f"the save has not ended after {PATIENCE} s, with {len(trap.hits())} reads of its own file stuck")
verdict(saved.status == OK, f"the save gave {name(saved.status)} after {saved.seconds} s")
