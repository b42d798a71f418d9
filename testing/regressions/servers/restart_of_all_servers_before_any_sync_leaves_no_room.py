#!/usr/bin/python3
"""Row 135: a save needs room only for the new checkpoint beside the kept ones. Ten servers have the room that docs/deploy.md asks for,
and that of two more shares. All restart together before they have synced a save. With CONTROL=1 only one does."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import ALWAYS, OK, Cluster, Folder, Job, MiB, Trap, eventually, kill_and_wait, mounted, name, require, verdict, whole

SERVERS, SIZE = 10, 200 * MiB
STORED = SIZE * 9 // 8
ROOM = 2 * STORED + 3 * STORED // SERVERS + 32 * MiB
load = whole(SIZE, 4)

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk:
    trap = Trap(Folder(disk))
    cluster = Cluster(SERVERS, aggregators=0, flags=["--keep", 1], SHEAF_INTERFACE="lo", **trap.env)
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        trap.on("fsync *.open", "hold", span=ALWAYS)
        job.start("write", "f", 2)
        trap.wait()
        is_written = eventually(lambda: sum(part.stat().st_size for part in cluster.dir.glob("data/*/*.open")) >= STORED, 30)
        require(is_written, "the save was not written")
        restarting = cluster.role("server")[: 1 if os.environ.get("CONTROL") else SERVERS]
        kill_and_wait(*(server["pid"] for server in restarting))
        trap.go()
        cluster.up()
        saved = job.finish()
        verdict(saved.status == OK, f"with all servers back, the save gives {name(saved.status)}")
