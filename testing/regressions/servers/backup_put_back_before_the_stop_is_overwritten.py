#!/usr/bin/python3
"""Row 81, and docs/deploy.md: "No mistake here deletes the backup, on any number of servers and in any order".

The backup is copied into the servers' folders before they are stopped, and another file goes on being saved. The servers write over the
backup's copies of the catalog, and set nothing aside. After the other steps, the backup's checkpoint is neither kept nor set aside.
With CONTROL=1 the cluster is stopped during the copy.
"""

import json
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile
from kit import Cluster, require, run, verdict

with Cluster(4, 0) as cluster:
    file, data, backup = ClusterFile(cluster.dir / "cluster.toml"), cluster.dir / "data", cluster.dir.with_suffix(".backup")
    file.saves("ocean", 1)
    cluster.sheaf("down", cluster.dir)
    shutil.copytree(data, backup)
    cluster.up()
    file.saves("ocean", 2, 3)
    if CONTROL:
        cluster.sheaf("down", cluster.dir)
    run("cp", "-a", *backup.glob("server-*"), data)
    if CONTROL:
        cluster.up()
    file.saves("ice", *range(1, 21))
    cluster.sheaf("down", cluster.dir)
    shutil.rmtree(data / "catalog-0")
    cluster.up()
    recovered = file.sheaf("recover")
    require(recovered.returncode == 0, f"the recovery fails: {recovered.stderr}")
    kept, aside = file.kept()["ocean"], json.loads(file.sheaf("purge", "--json").stdout)["lost"].get("ocean", [])
verdict(1 in kept + aside, f"the backup had checkpoint 1. The cluster keeps {kept}, and has set aside {aside}")
