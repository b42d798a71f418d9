#!/usr/bin/python3
"""Rows 30, 29 and 9: one server may start from an old disk, and `sheaf recover` finds all that was saved, or refuses.

A server loses its disk. The operator starts the backup once to see that it is good, and gives that server its folder from it.
`sheaf recover` then takes the whole cluster back to the backup, with success, although the other servers answer and have the newer
checkpoints. That is so with two servers, and with three and two parity stripes. With CONTROL=1 the backup has never been started.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile, shown
from kit import OK, RELEASE, Cluster, attempt, require, run, verdict


def try_out(backup):
    # Generations of the catalog are dated in whole seconds.
    time.sleep(2)
    try:
        run(RELEASE / "sheaf", "up", backup)
        require(ClusterFile(backup / "cluster.toml").kept() == {"ocean": [1]}, "the backup is not good")
    finally:
        attempt(RELEASE / "sheaf", "down", backup)


def trouble(servers, parity):
    with Cluster(servers, 0, flags=["--parity", parity]) as cluster:
        file, backup = ClusterFile(cluster.dir / "cluster.toml"), cluster.dir.with_suffix(".backup")
        file.saves("ocean", 1)
        cluster.sheaf("down", cluster.dir)
        shutil.copytree(cluster.dir, backup)
        cluster.up()
        file.saves("ocean", 2, 3)
        cluster.sheaf("down", cluster.dir)
        shutil.rmtree(cluster.dir / "data/server-0")
        if not CONTROL:
            try_out(backup)
        shutil.copytree(backup / "data/server-0", cluster.dir / "data/server-0")
        cluster.up()
        recovered = file.sheaf("recover")
        if recovered.returncode != 0:
            require("--without" in recovered.stderr, f"the recovery fails: {recovered.stderr}")
            return None
        restart = file.restart("ocean")
        if (restart.status, restart.number, restart.wrong) != (OK, 3, 0):
            return f"with {servers} servers, 3 was saved, `sheaf recover` succeeds, and a restart gets {shown(restart)}"


found = list(filter(None, [trouble(2, 1), trouble(3, 2)]))
verdict(not found, "; ".join(found) or "a restart gets the newest, or the recovery names the choices")
