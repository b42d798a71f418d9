#!/usr/bin/python3
"""Rows 24, 19 and 135: a pause of under 20 s only delays a job, and a save needs room only for the new checkpoint beside the kept ones.
The folder has that room and a tenth more. It is healthy, and needs a minute for the save. Halfway, one of three nodes is paused for 10 s.
What it had written stays until the folder is full, which then fails the other nodes' work too. The save must not get SHEAF_NO_SPACE.
With CONTROL=1 nothing is paused."""

import os
import shutil
import signal
import time

from trap import Folder, HERE, Job, MiB, OK, SCRATCH, deal, eventually, layout, mounted, name, require, restart, shim, verdict

SIZE, RANKS, NODES = int(os.environ.get("MIB", 180)) * MiB, 6, 3
load = layout(deal(SIZE, 8192, RANKS), SIZE)
(SCRATCH / "queue").write_bytes(bytes(8))

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 11 // 10}", "tmpfs") as place:
    folder = Folder(place)
    with Job(
        folder,
        RANKS,
        NODES,
        patience=300,
        log=os.environ.get("LOG", os.devnull),
        LD_PRELOAD=str(shim(HERE / "even_writes.c")),
        QUEUE=str(SCRATCH / "queue"),
        RATE=str(SIZE / 60),
    ) as job:
        job.call("load", load)
        job.call("fill", 1)
        job.start("write", "f", 1)
        require(eventually(lambda: shutil.disk_usage(place).used > SIZE / 2, 90), "the save was not caught halfway")
        paused = [] if os.environ.get("CONTROL") == "1" else job.ranks[2:4]
        for rank in paused:
            rank.send_signal(signal.SIGSTOP)
        time.sleep(10)
        for rank in paused:
            rank.send_signal(signal.SIGCONT)
        saved = job.finish()
        job.leave()
    found = restart(folder, load, "f")
verdict(
    (saved.status, found.status, found.wrong) == (OK, OK, 0),
    f"a save of {SIZE // MiB} MiB to an empty folder of {SIZE * 11 // 10 // MiB} gave {name(saved.status)} after {saved.seconds} s",
)
