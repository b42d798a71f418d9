#!/usr/bin/python3
"""Row 81: no restore leads to a deletion.

One server is stopped, copied and started again. Later that copy is put back, while the others have run without a break.
"""
import json
import shutil

from by_hand import ClusterFile
from kit import Cluster, eventually, found_in, kill_and_wait, read_or_empty, require, verdict

with Cluster(5, 0) as cluster:
    file, folder, backup = ClusterFile(cluster.dir / "cluster.toml"), cluster.dir / "data/server-4", cluster.dir.with_suffix(".backup")

    def copies(name):
        file.saves(name, 1)
        require(eventually(lambda: any(name in read_or_empty(it) for it in found_in(folder, "catalog.[01]")), 60), "it does not follow")

    def stop():
        kill_and_wait(int((cluster.dir / "run/server-4.pid").read_text().split()[0]))

    copies("ocean")
    stop()
    shutil.copytree(folder, backup)
    cluster.up()
    copies("glacier")
    file.saves("ocean", 2, 3)
    stop()
    shutil.rmtree(folder)
    backup.rename(folder)
    cluster.up()
    copies("desert")
    aside = json.loads(file.sheaf("purge", "--json").stdout)["lost"]
verdict(aside == {"ocean": [1]}, f"the copy had checkpoint 1 of ocean, and {aside} is set aside")
