#!/usr/bin/python3
"""Every rank of a node writes its own file, and all those files are stuck. None has ended, so none is late
beside the others. The coordinator must find them, before the ranks give up by themselves after 10 s.
A second node is healthy. Without it the coordinator could not tell a stuck file from a slow file system."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Folder, Job, MiB, deal, layout, require, shim, verdict

SIZE = 256 * MiB
RANKS = 16
pieces = layout(deal(SIZE, MiB, RANKS), SIZE)
preload = str(shim(Path(__file__).with_name("stuck_target.c")))

for moment in ("first", "sync"):
    log = SCRATCH / f"{moment}.log"
    stuck = dict(LD_PRELOAD=preload, STUCK_AT=moment, STUCK_FIRST=str(RANKS // 2))
    with Job(Folder(), RANKS, 2, patience=90, log=log, SHEAF_LOG="info", **stuck) as job:
        status = job.save(pieces, "f", 1).status
        read = job.read(pieces, "f")
        if (status, read.status, read.wrong) != (OK, OK, 0):
            verdict(False, f"{moment}: the save gives status {status}, and then {read}")
        told = log.read_text()
        if "the leader moves the bytes" in told:
            verdict(False, f"{moment}: the ranks had to give up by themselves")
        require("late_file" in told, f"{moment}: no file was stuck")
verdict(True, "the node's task was granted again")
