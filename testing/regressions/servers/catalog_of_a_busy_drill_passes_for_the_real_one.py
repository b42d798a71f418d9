#!/usr/bin/python3
"""Rows 164, 9, 29 and 30: a catalog that lacks a save is refused, and `sheaf recover` finds all that was saved.

A backup is tried out with a job that saves another file many times. The real cluster then loses one folder, and gets it back from that
backup. If it is the catalog's, nothing is refused and `sheaf recover` finds nothing lacking. If it is one server's of three,
`sheaf recover` takes that server's copy. Either way a restart gets checkpoint 1, after 2 was saved. With CONTROL=1 the job saves once.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile, shown
from kit import OK, RELEASE, Cluster, Job, attempt, deal, layout, require, run, verdict

LOAD = layout(deal(4096, 4096, 1), 4096)
# Each makes two changes, and the catalog's log is trimmed once it has 512.
SAVES = 1 if CONTROL else 300
RESTARTS = globals().get("RESTARTS", 0)


def drill(backup):
    # Generations of the catalog are dated in whole seconds.
    time.sleep(2)
    try:
        for _ in range(RESTARTS):
            run(RELEASE / "sheaf", "up", backup), run(RELEASE / "sheaf", "down", backup)
        run(RELEASE / "sheaf", "up", backup)
        with Job(ClusterFile(backup / "cluster.toml"), 1, 1) as job:
            for number in range(1, SAVES + 1):
                require(job.save(LOAD, "trial", number).status == OK, f"save {number} of the drill fails")
            job.leave()
        # Maintenance trims the log once a second, and logs nothing of that.
        time.sleep(4)
    finally:
        attempt(RELEASE / "sheaf", "down", backup)


found = []
with Cluster(3, 0) as cluster:
    file, data = ClusterFile(cluster.dir / "cluster.toml"), cluster.dir / "data"
    backup, real = cluster.dir.with_suffix(".backup"), cluster.dir.with_suffix(".real")
    file.saves("ocean", 1)
    cluster.sheaf("down", cluster.dir)
    shutil.copytree(cluster.dir, backup)
    cluster.up()
    file.saves("ocean", 2)
    cluster.sheaf("down", cluster.dir)
    shutil.copytree(data, real)
    drill(backup)
    for lost in "catalog-0", "server-0":
        shutil.rmtree(data)
        shutil.copytree(real, data, ignore=shutil.ignore_patterns(lost))
        shutil.copytree(backup / "data" / lost, data / lost)
        cluster.up()
        recovered = file.sheaf("recover")
        if recovered.returncode != 0:
            require("--without" in recovered.stderr, f"the recovery fails: {recovered.stderr}")
        elif (restart := file.restart("ocean"))[:3] != (OK, 2, 0):
            found.append(f"with the drill's {lost}, recover says {recovered.stdout.split('.')[0]!r}, and a restart gets {shown(restart)}")
        cluster.sheaf("down", cluster.dir)
verdict(not found, "; ".join(found) or "a restart gets checkpoint 2, or the recovery names the choices")
