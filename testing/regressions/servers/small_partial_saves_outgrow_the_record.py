#!/usr/bin/python3
"""Rows 10 and 28, and docs/deploy.md: a file's record holds "some thousands of kept checkpoints". A file keeps 1,000, and each save adds
8 MiB of zeros at a new place. With disks that are nearly empty, none of 900 may get NO_SPACE. With CONTROL=1 each save writes the same
place."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, NAMES, OK, attempt, layout, require, verdict

SAVES, PIECE = 900, 8 * MiB
with Cluster(3, 0) as cluster, Job(cluster, 1, 1, SHEAF_KEEP="1000", SHEAF_COMPRESS="on") as job:
    require(job.joined.status == OK, job.joined.error)
    for number in range(1, SAVES + 1):
        job.call("load", layout([[(0 if os.environ.get("CONTROL") == "1" else (number - 1) * PIECE, PIECE)]], SAVES * PIECE))
        job.call("fill", 0)
        saved = job.call("write", "f", number)
        if number % 100 == 0:
            stored = int(attempt("du", "-sm", cluster.dir).stdout.split()[0])
            print(f"save {number} took {saved.seconds} s, and the cluster has {stored} MiB", flush=True)
            require(stored < 1000, "the zeros were not compressed")
        if saved.status != OK:
            break
    verdict(saved.status == OK, f"save {number} gave {NAMES[saved.status]} {saved.error}")
