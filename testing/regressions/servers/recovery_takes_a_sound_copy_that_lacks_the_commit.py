#!/usr/bin/python3
"""Row 29. One server of three misses a save. The catalog is then lost, and a bit flips in the others' records of that commit.
`sheaf recover` must refuse, and the `--without` that it names must give the checkpoint before."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, OK, deal, eventually, kill_and_wait, layout, require, verdict

load = layout(deal(MiB, 8192, 4), MiB)
with Cluster(3, 0) as cluster:
    folders = [cluster.dir / server["dir"] for server in cluster.role("server")]
    with Job(cluster) as job:
        require(job.save(load, "earlier", 1).status == OK, "the first save failed")
        job.leave()

    def third_has_it():
        return any(b"files/earlier" in path.read_bytes() for path in folders[2].glob("catalog.[01]"))

    require(eventually(third_has_it, 30), "the third server has not copied the first save")
    kill_and_wait(cluster.role("server")[2]["pid"])
    with Job(cluster) as job:
        require(job.save(load, "later", 1).status == OK, "the second save failed")
        job.leave()
    cluster.sheaf("down", cluster.dir)
    cluster.destroy(cluster.role("catalog")[0])
    for path in (path for folder in folders for path in folder.glob("catalog.[01]")):
        stored = bytearray(path.read_bytes())
        if (at := stored.find(b"files/later")) >= 0:
            stored[at] ^= 1
            path.write_bytes(stored)
    cluster.up()
    refused = cluster.sheaf("recover")
    if refused.returncode == 0 or "use `--without 0,1`" not in refused.stderr:
        verdict(False, f"the recovery gave {refused.returncode}: {refused.stdout} {refused.stderr}")
    recovered = cluster.sheaf("recover", "--without", "0,1")
    with Job(cluster) as job:
        earlier = job.read(load, "earlier")
    verdict(earlier[:3] == (OK, 1, 0), f"with `--without`, the recovery gives {recovered.returncode}, and the restart {earlier}")
