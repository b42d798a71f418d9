#!/usr/bin/python3
"""Row 24: a pause of under 20 s only delays a job. Early in a flat save, one of three nodes is paused for 6 s, which closes its links.
That must revoke no writer, since one process would then copy the whole image, and take an hour over a large one.
With CONTROL=1 nothing is paused."""

import os
import shutil
import signal
import time

from trap import HERE, OK, SCRATCH, Folder, Job, MiB, deal, eventually, found_in, layout, name, require, restart, shim, verdict

SIZE, RANKS, NODES = 480 * MiB, 6, 3
load = layout(deal(SIZE, 1 << 16, RANKS), SIZE)
(SCRATCH / "queue").write_bytes(bytes(8))
paced = {"LD_PRELOAD": str(shim(HERE / "even_writes.c")), "QUEUE": str(SCRATCH / "queue"), "RATE": str(SIZE / 6)}

copied = []
for node in 0, 1:
    place = SCRATCH / f"folder-{node}"
    place.mkdir()
    folder = Folder(place, SHEAF_FORMAT="flat")
    with Job(folder, RANKS, NODES, patience=200, **paced) as job:
        job.call("load", load)
        job.call("fill", 1)
        job.start("write", "f", 1)

        def images_begun(place=place):
            return [image.stat().st_ino for image in found_in(place, "**/unsealed.*") if image.stat().st_blocks]

        require(eventually(images_begun, 60), "the save did not begin")
        paused = [] if os.environ.get("CONTROL") == "1" else job.ranks[2 * node : 2 * node + 2]
        for rank in paused:
            rank.send_signal(signal.SIGSTOP)
        first = images_begun()
        time.sleep(6)
        for rank in paused:
            rank.send_signal(signal.SIGCONT)
        require(first, "the save had ended before the pause")
        saved = job.finish()
        job.leave()
    found = restart(folder, load, "f")
    if (saved.status, found.status, found.wrong) != (OK, OK, 0):
        verdict(False, f"the save gave {name(saved.status)}, and a restart {found}")
    if (place / "f").stat().st_ino not in first:
        copied.append(node)
    shutil.rmtree(place)
verdict(not copied, f"the nodes whose pause had the image copied: {copied}")
