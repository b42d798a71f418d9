#!/usr/bin/python3
"""Row 135: a save needs room only for the new checkpoint beside the kept ones. The folder has that room and a quarter more. It is
healthy, and writes at an even pace. One of four nodes has nearly all the bytes. The others end early, race its task, and fill the
folder with copies, again and again. With CONTROL=1 all nodes have equal shares."""
import os

from trap import Folder, HERE, Hung, Job, MiB, OK, SCRATCH, deal, layout, mounted, name, restart, shim, verdict

SIZE, RANKS, SMALL = 96 * MiB, 8, 4096
large = RANKS if os.environ.get("CONTROL") == "1" else 2
rest = SIZE - (RANKS - large) * SMALL
load = layout(deal(rest, 65536, large) + [[(at, SMALL)] for at in range(rest, SIZE, SMALL)], SIZE)
(SCRATCH / "queue").write_bytes(bytes(8))

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 5 // 4}", "tmpfs") as place:
    folder = Folder(place)
    with Job(folder, RANKS, 4, patience=110, LD_PRELOAD=str(shim(HERE / "even_writes.c")), QUEUE=str(SCRATCH / "queue"), RATE="8e6") as job:
        try:
            saved = job.save(load, "f", 1)
        except Hung:
            verdict(False, "a save that takes the folder 13 s has no outcome after 110 s")
        job.leave()
    found = restart(folder, load, "f")
verdict((saved.status, found.status, found.wrong) == (OK, OK, 0),
        f"a save of {SIZE // MiB} MiB to an empty folder of {SIZE * 5 // 4 // MiB} gave {name(saved.status)} after {saved.seconds} s")
