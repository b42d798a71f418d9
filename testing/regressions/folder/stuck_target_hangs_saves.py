#!/usr/bin/python3
"""In `segments`, a save does not need every storage target to answer, and memory stays bounded.
One file in five is on a target that is stuck for good. A job of one node must go on saving, and then exit."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Folder, Hung, Job, MiB, deal, layout, require, shim, verdict

SIZE = 128 * MiB
SAVES = 12
LIMIT = SIZE + (256 + 128 + 4) * 10**6
whole = layout(deal(SIZE, MiB, 1), SIZE)
preload = str(shim(Path(__file__).with_name("stuck_target.c")))

for moment in ("first", "later", "sync"):
    log = SCRATCH / f"{moment}.log"
    with Job(Folder(), 1, 1, patience=90, log=log, LD_PRELOAD=preload, STUCK_AT=moment, SHEAF_LOG="warn") as job:
        for number in range(1, SAVES + 1):
            try:
                status = job.save(whole, "f", number).status
            except Hung:
                verdict(False, f"{moment}: save {number} hangs")
            if status != OK:
                verdict(False, f"{moment}: save {number} gives status {status}")
        late = log.read_text().count("late_file")
        require(late >= SAVES // 2, f"{moment}: only {late} files were stuck")
        peak = int(Path(f"/proc/{job.ranks[0].pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024
        read = job.read(whole, "f")
        job.leave()
        exited = job.ranks[0].poll()
        if (read.status, read.number, read.wrong, exited) != (OK, SAVES, 0, 0) or peak > LIMIT:
            verdict(False, f"{moment}: {read}, exit status {exited}, peak memory {peak // MiB} MiB")
verdict(True, f"{SAVES} saves got round each kind of stuck call, and the jobs exited")
