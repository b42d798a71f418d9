#!/usr/bin/python3
"""Promise 33: in a full folder a save gets NO_SPACE, and it should within the 60 s of other refusals. The folder is slow, so one search
of all its files for a missed expiry takes over 40 s. That stands for thousands of files at a few ms for each call. Needs root, for a tmpfs."""
from trap import *

FILES, SMALL = 100, whole(4096, 1)
slow = {"LD_PRELOAD": str(shim(HERE / "slow_opens.c")), "SLOW_NAME": "member-", "SLOW_MICROSECONDS": "85000"}
with mounted("-t", "tmpfs", "-o", "size=24m", "tmpfs") as place:
    folder = Folder(place)
    with Job(folder, 1, 1) as job:
        for member in range(FILES):
            for number in 1, 2:
                require(job.save(SMALL, f"member-{member}", number).status == OK, "a small save failed")
        job.leave()
    with Job(folder, 2, patience=60, **slow) as job:
        try:
            saved = job.save(whole(32 * MiB), "large", 1)
        except Hung as error:
            verdict(False, error)
require(saved.status == NO_SPACE, f"the save gave {name(saved.status)}")
verdict(True, f"the save was refused after {saved.seconds} s")
