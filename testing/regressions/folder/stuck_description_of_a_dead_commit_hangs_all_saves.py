#!/usr/bin/python3
"""Row 84: in `segments`, a stuck storage target neither fails nor hangs a save, unless it inherits bytes from that target.
A job has died between the rename that commits checkpoint 2 and the record of that. Then the target that holds 2's description sticks.
The next job's save covers the whole file. With CONTROL=1 the first job does not die, and the target sticks all the same."""
import os

from trap import ALWAYS, Folder, Hung, Job, MiB, OK, Trap, killed_save, may_not_fire, name, require, restart, saves, verdict, whole

STUCK = "read f.sheaf/2/*"
load, folder = whole(2 * MiB), Folder()
saves(folder, load, "f", 1)
if os.environ.get("CONTROL") == "1":
    saves(folder, load, "f", 2)
else:
    killed_save(folder, load, "f", 2, "rename * -> f.sheaf/2", "killafter")
require(os.listxattr(folder.dir / "f.sheaf/2"), "the folder keeps no user attributes")
trap = Trap(folder).on(STUCK, "hold", span=ALWAYS)
with Job(folder, 2, patience=70, **trap.env) as job:
    try:
        saved = job.save(load, "f", 3)
    except Hung:
        verdict(False, f"a save that inherits nothing has waited 70 s for {trap.hits()[0]!r}")
    trap.go()
    job.leave()
# A save need not read any of it.
may_not_fire(STUCK)
found = restart(folder, load, "f")
verdict((saved.status, found.status, found.number, found.wrong) == (OK, OK, 3, 0),
        f"the save gave {name(saved.status)} in {saved.seconds} s, and a restart {name(found.status)}")
