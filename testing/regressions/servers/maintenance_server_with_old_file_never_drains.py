#!/usr/bin/python3
"""Promise 8 and docs/deploy.md: "A server with an old list leaves maintenance to the others". A server is retired in every cluster file
but that of the maintenance server. Repair must still bring `degraded_bytes` to zero."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

(SCRATCH / "in").write_bytes(image(24 * MiB, 1))


def drains(is_on_owner):
    with ClusterByHand(servers=6, aggregators=0) as cluster:
        file, old = cluster.dir / "cluster.toml", cluster.dir / "old.toml"
        shutil.copy(file, old)
        require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "the import failed")
        # The first server to run again becomes the maintenance server.
        cluster.kill("server", *range(6))
        cluster.start("server", 0, file=old if is_on_owner else file)
        owns = lambda: "maintenance_owner" in read_or_empty(cluster.dir / "server-0.by-hand.log")
        require(eventually(owns, 60), "server 0 did not take over")
        cluster.start("server", 1, file=file if is_on_owner else old)
        cluster.start("server", 2, 3, 4, 5)
        require(eventually(lambda: cluster.status()["degraded_bytes"] == 0, 60), "the cluster did not start")
        file.with_suffix(".new").write_text(re.sub('dir = "data/server-5"', r"\g<0>\nretired = true", file.read_text()))
        file.with_suffix(".new").rename(file)
        return eventually(lambda: cluster.status()["degraded_bytes"] == 0, 100)


require(drains(is_on_owner=False), "the control, with the old file on another server, failed")
is_drained = drains(is_on_owner=True)
verdict(is_drained, "the retired server is drained" if is_drained else "after 100 s the file is still degraded")
