#!/usr/bin/python3
"""Promises 46 and 135: what has expired is freed, and a save needs room only for itself beside the kept checkpoints.

The description of checkpoint 1 always answers, but takes 1.5 s. Each save first looks at it for the file's policy, and gives
up after a second. The expiry that follows finds that look still running, and gives up at once. So does the search for room.
The checkpoint stays for good, and in a folder that has room for `keep` and one more, every later save gets `NO_SPACE`.

CONTROL=1 has the description take 0.3 s."""

import os
import time

from trap import Folder, HERE, Job, MiB, kept, mounted, name, shim, verdict, whole

SIZE, SAVES = 32 * MiB, 6
slow = dict(
    LD_PRELOAD=str(shim(HERE / "slow_reads.c")),
    SLOW_FILES=os.environ.get("SLOW_FILES", "*/f.sheaf/1/description"),
    SLOW_MS="300" if os.environ.get("CONTROL") == "1" else "1500",
)

with mounted("-t", "tmpfs", "-o", f"size={int(os.environ.get('ROOM_MIB', 124))}m", "tmpfs") as disk:
    folder, load, statuses = Folder(disk), whole(SIZE), []
    with Job(folder, 2, 1, **slow) as job:
        for number in range(1, SAVES + 1):
            statuses.append(name(job.save(load, "f", number).status))
            # The model computes, and every slow read ends meanwhile.
            time.sleep(2)
        job.leave()
    left = kept(folder, "f")
    verdict(
        set(statuses) == {"OK"} and len(left) <= 3, f"with SHEAF_KEEP at 2, the saves give {statuses}, and leave the checkpoints {left}"
    )
