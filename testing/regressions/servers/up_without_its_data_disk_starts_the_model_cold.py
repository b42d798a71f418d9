#!/usr/bin/python3
"""Rows 164, 13 and 9: a lost catalog is refused, and NOT_COMMITTED is true.

The disk that has a cluster's `data/` is not mounted when `sheaf up` runs, as after a reboot. The command warns and succeeds, and the empty
catalog is in use at once, without a recovery. A restart gets NOT_COMMITTED, so the model starts from nothing. With CONTROL=1 only the
catalog's folder is missing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile, shown
from kit import NOT_COMMITTED, Cluster, verdict

with Cluster(3, 0) as cluster:
    file = ClusterFile(cluster.dir / "cluster.toml")
    file.saves("ocean", 1, 2)
    cluster.sheaf("down", cluster.dir)
    mount_point = cluster.dir / ("data/catalog-0" if CONTROL else "data")
    mount_point.rename(cluster.dir / "unmounted")
    mount_point.mkdir()
    if cluster.sheaf("up", cluster.dir).returncode != 0:
        verdict(True, "`sheaf up` refuses")
    restart = file.restart("ocean")
verdict(restart.status != NOT_COMMITTED, f"`sheaf up` succeeds, and a restart gets {shown(restart)}")
