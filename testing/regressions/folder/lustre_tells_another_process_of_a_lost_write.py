#!/usr/bin/python3
"""Promise 1, on Lustre as journal/folder-file-system.md describes it: a lost write is reported once, to any descriptor on the machine.
A forked child or a process in another container takes that report, so no call of the job fails. A save that succeeds must have every byte."""
from trap import *

load, wrong = whole(16 * MiB), []
for format in ["flat", "segments"]:
    folder, log = Folder(SHEAF_FORMAT=format), SCRATCH / f"lost-{format}"
    saved = save(folder, load, "f", 1, LD_PRELOAD=str(shim(HERE / "untold_loss.c")), UNTOLD_LOSS_LOG=str(log))
    require(log.exists(), "no write was lost")
    if saved.status == OK and restart(folder, load, "f").status != OK:
        wrong.append(format)
verdict(not wrong, f"formats in which the save gave OK, and cannot be read: {wrong}")
