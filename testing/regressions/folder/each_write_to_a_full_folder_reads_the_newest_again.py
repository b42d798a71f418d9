#!/usr/bin/python3
"""Row 135. A file keeps one checkpoint, and a job was killed before the older one expired. The next job writes the file through MPI-IO,
and many of its writes find the folder full at once. The newest checkpoint is slow, and the process must read it only once before the
older one makes room. Needs root, for a tmpfs."""

import sys
import time
from itertools import groupby
from pathlib import Path

from trap import Folder, MiB, Trap, kept, killed_save, mounted, require, saves, verdict, whole

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "stored"))
from steps import Steps

SIZE = 16 * MiB

with mounted("-t", "tmpfs", "-o", f"size={2 * SIZE + 4 * MiB}", "tmpfs") as place:
    folder = Folder(place, SHEAF_KEEP="1")
    saves(folder, whole(SIZE), "f", 1)
    killed_save(folder, whole(SIZE, 1), "f", 2, "rename f.sheaf/1 -> *")
    require(kept(folder, "f") == [1, 2], "the expiry was not cut short")
    largest = max((place / "f.sheaf/2").glob("*-*"), key=lambda path: path.stat().st_size).relative_to(place)
    trap = Trap(folder, log=True).on(f"read {largest}", "hold")
    env = dict(trap.env)
    preload = [env.pop("LD_PRELOAD")]
    with Steps(folder, ["open a world new sheaf:f", "resize a 0", f"write a 0+ {SIZE} c", "close a"], 1, preload=preload, **env) as job:
        trap.wait(120)
        time.sleep(3)
        trap.go()
        job.ends(200)
        require(not job.failures(), f"the job failed: {job.failures()}")
    calls = [call for call in (trap.dir / "log").read_text().splitlines() if call in (f"open {largest}", f"read {largest}")]
    # A reading may open the file more than once before it begins.
    readings = sum(call.startswith("read") for call, _ in groupby(calls))
    verdict(readings == 1, f"the newest checkpoint was read {readings} times")
