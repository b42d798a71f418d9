#!/usr/bin/python3
"""Promise 1, on Lustre: a lost write is reported once, to any descriptor on the machine. The write is that of a checkpoint's
description, and a forked child takes the report. A save that succeeds must be readable."""
from trap import *

load, folder, log = whole(2 * MiB), Folder(), SCRATCH / "lost"
lustre = {"LD_PRELOAD": str(shim(HERE / "untold_loss.c")), "UNTOLD_LOSS_LOG": str(log), "UNTOLD_LOSS_OF": "description"}
saved = save(folder, load, "f", 1, **lustre)
require(log.exists(), "no write was lost")
read = restart(folder, load, "f")
verdict(saved.status != OK or read.status == OK, f"the save gave {name(saved.status)}, and a restart {name(read.status)}")
