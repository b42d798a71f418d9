#!/usr/bin/python3
"""Row 29. One server of three misses a save. The catalog is then lost with the disk of server 0, and a bit flips in server 1's record
of that commit. Server 1's mark shows that it had more than server 2, and an empty disk may have had anything. `sheaf recover` must refuse
or find the save. CASE=old gives server 0 an old disk instead. Controls: CASE=damaged flips a bit on both, CASE=sound flips none."""
import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Cluster, Job, MiB, NAMES, OK, deal, eventually, kill_and_wait, layout, require, verdict

case, load = os.environ.get("CASE", "empty"), layout(deal(MiB, 8192, 4), MiB)
with Cluster(3, 0) as cluster:
    folders = [cluster.dir / server["dir"] for server in cluster.role("server")]
    with Job(cluster) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        job.leave()
    require(eventually(lambda: any(b"files/f" in it.read_bytes() for it in folders[2].glob("catalog.[01]")), 30), "no third copy")
    shutil.copytree(folders[0], SCRATCH / "old")
    kill_and_wait(cluster.role("server")[2]["pid"])
    with Job(cluster) as job:
        require(job.save(load, "later", 1).status == OK, "the second save failed")
        job.leave()
    cluster.sheaf("down", cluster.dir)
    cluster.destroy(cluster.role("catalog")[0])
    if case != "damaged":
        shutil.rmtree(folders[0])
    if case == "old":
        shutil.copytree(SCRATCH / "old", folders[0])
    for path in (path for folder in folders for path in folder.glob("catalog.[01]") if case != "sound"):
        stored = bytearray(path.read_bytes())
        if (at := stored.find(b"files/later")) >= 0:
            stored[at] ^= 1
            path.write_bytes(stored)
    # The refusal must also outlast a restart of all.
    for _ in range(2):
        cluster.up()
        recovered = cluster.sheaf("recover")
        if recovered.returncode == 0:
            break
        cluster.sheaf("down", cluster.dir)
    else:
        verdict("--without" in recovered.stderr, f"refused: {recovered.stderr.strip()}")
    with Job(cluster) as job:
        later = job.read(load, "later")
    said = " ".join((recovered.stdout + recovered.stderr).split())
    verdict(later[:3] == (OK, 1, 0), f"the recovery succeeded, and the confirmed save reads as {NAMES[later.status]}. It said: {said}")
