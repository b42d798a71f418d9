#!/usr/bin/python3
"""Promise 8: checkpoints outlive the catalog and a mistake.
A server keeps its copy of the catalog in two files, of which one is older. The catalog is lost, and one of those files
is cut to no bytes on every server. A recovery may then find only the older checkpoint, but no object may be deleted."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def save(cluster, name):
    with Job(cluster) as job:
        require(job.save(layout(deal(16 * MiB, 8192, 4), 16 * MiB), name, 1).status == OK, "a save failed")
        job.leave()


def restart(cluster):
    cluster.sheaf("down", cluster.dir)
    cluster.sheaf("up", cluster.dir)


with Cluster(4, 0) as cluster:
    save(cluster, "before")
    # The first change after a start goes to the other file.
    restart(cluster)
    save(cluster, "saved-later")
    cluster.sheaf("down", cluster.dir)

    def count():
        return len(list(cluster.dir.rglob("*.sealed")))

    before = count()
    for server in cluster.role("server"):
        for copy in (cluster.dir / server["dir"]).glob("catalog.?"):
            if b"files/saved-later" in copy.read_bytes():
                copy.write_bytes(b"")
    shutil.rmtree(cluster.dir / cluster.role("catalog")[0]["dir"])
    cluster.sheaf("up", cluster.dir)
    restart(cluster)
    cluster.sheaf("recover")
    time.sleep(15)
    cluster.sheaf("down", cluster.dir)
    verdict(count() >= before, f"{count()} of {before} objects are left")
