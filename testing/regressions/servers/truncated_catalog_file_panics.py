#!/usr/bin/python3
"""Promise 26: no process of Sheaf's crashes. The embedded catalog's file is cut short while it is stopped, as by a copy that
ran out of room. It must refuse to start with an error that says what to do, and not panic. CONTROL=1 zeroes pages instead."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

with Cluster(3, 0) as cluster:
    with Job(cluster, 1, 1) as job:
        require(job.save(layout([[(0, 1000)]], 1000), "f", 1).status == OK, "the save failed")
    kill_and_wait(cluster.role("catalog")[0]["pid"])
    with open(cluster.dir / "data/catalog-0/catalog.redb", "r+b") as file:
        length = file.seek(0, os.SEEK_END)
        file.truncate(8192)
        if os.environ.get("CONTROL"):
            file.truncate(length)
    started = cluster.sheaf("catalog", "--id", 0)
    verdict(started.returncode == 1 and "sheaf recover" in started.stderr, f"the catalog ends with {started.returncode}: {' '.join(started.stderr.split())[-260:]}")
