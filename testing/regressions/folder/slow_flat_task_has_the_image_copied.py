#!/usr/bin/python3
"""A flat save that meets no fault writes its bytes once. A task that was only slow got a rival, and since the loser
might have written on, one process then copied the whole image."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Folder, Job, MiB, deal, layout, require, shim, verdict

SIZE = 32 * MiB
whole = layout(deal(SIZE, MiB, 2), SIZE)
log = SCRATCH / "job.log"
preload = str(shim(Path(__file__).with_name("slow_image.c")))

with Job(Folder(SHEAF_FORMAT="flat"), 2, 2, log=log, LD_PRELOAD=preload, SHEAF_LOG="info") as job:
    saved = job.save(whole, "f", 1)
    read = job.read(whole, "f")
require((saved.status, read.status, read.wrong) == (OK, OK, 0), f"{saved}, {read}")
require("the call succeeded" in log.read_text(), "the log would not show a copy")
copies = log.read_text().count("which another process may have open")
verdict(copies == 0, f"the image was copied {copies} times")
