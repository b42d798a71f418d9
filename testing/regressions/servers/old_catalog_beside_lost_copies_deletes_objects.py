#!/usr/bin/python3
"""Promise 8: checkpoints outlive the catalog and a mistake.
The catalog is put back from a backup, and every server's copy of it is removed. Nothing is then left that knows of the
file that was saved after the backup. Its objects must stay all the same."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def save(cluster, name):
    with Job(cluster) as job:
        require(job.save(layout(deal(16 * MiB, 8192, 4), 16 * MiB), name, 1).status == OK, "a save failed")
        job.leave()


with Cluster(4, 0) as cluster:
    catalog, backup = cluster.dir / cluster.role("catalog")[0]["dir"], SCRATCH / "backup"
    save(cluster, "before")
    cluster.sheaf("down", cluster.dir)
    shutil.copytree(catalog, backup)
    cluster.sheaf("up", cluster.dir)
    save(cluster, "after")
    time.sleep(4)
    cluster.sheaf("down", cluster.dir)

    def count():
        return len(list(cluster.dir.rglob("*.sealed")))

    before = count()
    for server in cluster.role("server"):
        for copy in (cluster.dir / server["dir"]).glob("catalog.?"):
            copy.unlink()
    shutil.rmtree(catalog)
    shutil.copytree(backup, catalog)
    cluster.sheaf("up", cluster.dir)
    cluster.sheaf("recover")
    time.sleep(15)
    cluster.sheaf("down", cluster.dir)
    verdict(count() >= before, f"{count()} of {before} objects are left")
