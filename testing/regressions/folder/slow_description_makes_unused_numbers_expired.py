#!/usr/bin/python3
"""Promise 13: a status is true. `EXPIRED` is for a checkpoint that was committed, and is past `keep`.

A model saves 60 times at uneven steps. In its next job's first save, the newest description takes three seconds to read.
The save goes on with that checkpoint's outline, which has room for only 24 series of numbers, and writes the shortened
history into the new description. From then on, numbers that were never saved give `EXPIRED`.

CONTROL=1 leaves the slow read out."""
import os
import threading
import time

from trap import ALWAYS, Folder, MiB, NOT_COMMITTED, Trap, eventually, name, require, restart, saves, verdict, whole

folder, load = Folder(), whole(MiB)
numbers = [10 + step * step for step in range(62)]
unused = numbers[2] + 1
saves(folder, load, "f", *numbers[:-2])
require(restart(folder, load, "f", unused).status == NOT_COMMITTED, "the number was not unused to begin with")

slow = {}
if os.environ.get("CONTROL") != "1":
    trap = Trap(folder).on(f"read f.sheaf/{numbers[-3]}/description", "hold", span=ALWAYS)
    slow = trap.env
    threading.Thread(target=lambda: (eventually(trap.hits, 60), time.sleep(3), trap.go()), daemon=True).start()
saves(folder, load, "f", numbers[-2], **slow)
saves(folder, load, "f", numbers[-1])

read = restart(folder, load, "f", unused)
verdict(read.status == NOT_COMMITTED, f"number {unused} was never saved, and gives {name(read.status)}: {read.error}")
