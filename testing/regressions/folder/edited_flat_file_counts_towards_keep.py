#!/usr/bin/python3
"""Promise 41. A flat file with checkpoints 1 and 2 is edited in place, which damages 2. A save is refused, and its user does as the message
says: he moves the file away and saves again, or imports it. 2 must not count towards `keep`, so 1 must stay. In the control the edit
also shortens the file."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

LOAD = layout(deal(MiB, 65536, 2), MiB)


def older_after(remedy, length):
    """What a read of checkpoint 1 gives in the end."""
    store = Folder(SHEAF_FORMAT="flat")
    path = store.dir / "f"
    with Job(store, 2) as job:
        require([job.save(LOAD, "f", number).status for number in (1, 2)] == [OK, OK], "a save failed")
        with open(path, "r+b") as file:
            file.write(b"edit")
            file.truncate(length)
        require(job.save(LOAD, "f", 3).status == CONFLICT, "the edit was not noticed")
        if remedy == "import":
            run(RELEASE / "sheaf", "import", path, "f", **store.env)
        else:
            path.rename(store.dir / "mine")
            require(job.save(LOAD, "f", 3).status == OK, "the save failed")
        require(job.read(LOAD, "f", 2).status in (CORRUPT, EXPIRED), "checkpoint 2 is not damaged")
        return NAMES[job.read(LOAD, "f", 1).status]


require(older_after("move", MiB // 2) == "OK", "checkpoint 1 has expired in the control")
found = {remedy: older_after(remedy, MiB) for remedy in ("move", "import")}
verdict(set(found.values()) == {"OK"}, f"a read of the last whole checkpoint before the edit gives {found}")
