#!/usr/bin/python3
"""Row 84: in `segments`, a stuck storage target neither fails nor hangs a save, unless it inherits bytes from that target.
A job restarts from SHEAF_FROM. Then the target that holds that checkpoint's description sticks. The job's first save covers
the whole file, and so inherits nothing. With CONTROL=1 the same checkpoint, as stuck, is in the job's own folder."""
import os

from trap import ALWAYS, Folder, Hung, Job, MiB, OK, Trap, may_not_fire, name, require, restart, saves, verdict, whole

SIZE = 8 * MiB
CONTROL = os.environ.get("CONTROL") == "1"
load, theirs = whole(SIZE), Folder()
saves(theirs, load, "f", 1)
own = theirs if CONTROL else Folder(SHEAF_FROM=str(theirs.dir))
trap = Trap(theirs)
with Job(own, 2, patience=70, **trap.env) as job:
    read = job.read(load, "f")
    require((read.status, read.wrong) == (OK, 0), f"the restart: {read}")
    trap.on("read f.sheaf/1/*", "hold", span=ALWAYS)
    try:
        saved = job.save(load, "f", 2)
    except Hung:
        verdict(False, f"a save that inherits nothing has waited 70 s for {trap.hits()[0]!r}")
    trap.go()
    job.leave()
# A save need not read any of it.
may_not_fire("read f.sheaf/1/*")
found = restart(own, load, "f")
verdict((saved.status, found.status, found.number, found.wrong) == (OK, OK, 2, 0),
        f"the save gave {name(saved.status)} in {saved.seconds} s, and a restart {name(found.status)}")
