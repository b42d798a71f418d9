#!/usr/bin/python3
"""A save that has waited for one rank says in the log which, and for how long."""
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Folder, Job, MiB, deal, eventually, layout, require, verdict

log = SCRATCH / "log"
with Job(Folder(), 2, 1, log=log, SHEAF_LOG="info") as job:
    job.call("load", layout(deal(2 * MiB, MiB, 2), 2 * MiB))
    job.call("fill", 1)
    job.ranks[0].stdin.write(b"write f 1\n")
    time.sleep(8)
    job.ranks[1].stdin.write(b"write f 1\n")
    require(job.finish().status == OK, "the save failed")
    eventually(lambda: "late_entry" in log.read_text(), 10)
found = re.search(r'late="rank 1" seconds=([\d.]+)', log.read_text())
verdict(found and float(found[1]) > 4, found[0] if found else "the log names no late rank")
