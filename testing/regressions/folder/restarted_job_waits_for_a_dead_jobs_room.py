#!/usr/bin/python3
"""Rows 33 and 46. A folder has room for three checkpoints, and keeps two. A job is killed as it saves the third. The next job restarts,
computes for longer than it takes to tell that the first is dead, and saves. That save must neither wait for it again, nor write twice."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from trap import OK, Folder, Job, MiB, killed_save, mounted, name, require, saves, verdict, whole

SIZE, LEASE = 16 * MiB, 30


def mistake(format):
    with mounted("-t", "tmpfs", "-o", "size=56m", "tmpfs") as place:
        folder = Folder(place, SHEAF_FORMAT=format)
        saves(folder, whole(SIZE), "f", 1, 2)
        killed_save(folder, whole(SIZE, 1), "f", 3, "rename * -> */turn")
        with Job(folder, 2) as job:
            require(job.read(whole(SIZE), "f").status == OK, "the restart failed")
            time.sleep(LEASE + 5)
            saved = job.save(whole(SIZE), "f", 3)
            job.leave()
        listed = folder.sheaf("ls", "f", "--json").stdout
    revoked = json.loads(listed)["files"][0]["checkpoints"][-1]["report"]["revoked"]
    is_right = saved.status == OK and revoked == 0 and saved.seconds < LEASE * 2 / 3
    return None if is_right else f"in {format} the save gives {name(saved.status)} after {saved.seconds} s and {revoked} failed grants"


with ThreadPoolExecutor() as pool:
    mistakes = [it for it in pool.map(mistake, ["segments", "flat"]) if it]
verdict(not mistakes, "; ".join(mistakes) or "neither save waits")
