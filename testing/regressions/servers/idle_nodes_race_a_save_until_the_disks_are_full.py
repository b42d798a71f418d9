#!/usr/bin/python3
"""docs/deploy.md, "Sizing": room for `keep` + 1 checkpoints, one server's share and the reserve is enough. Row 28: a rank's list may be
empty. Nothing fails. Two nodes hold a checkpoint's bytes, two hold none, and the disks need 25 s for it. After 12 s the idle nodes take
the others for late, and each writes a whole node's bytes a second time. That must not fill the disks, and give SHEAF_NO_SPACE. With
CONTROL=1 the job has no idle nodes."""
import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import Cluster, Job, MiB, NAMES, OK, SCRATCH, deal, eventually, layout, mounted, require, shim, verdict

SERVERS = 10
SIZE = 640 * MiB
STORED = SIZE * 9 // 8
ROOM = 2 * STORED + 2 * STORED // SERVERS + 64 * MiB
nodes = 2 if os.environ.get("CONTROL") else 4
load = layout(deal(SIZE, 1 << 16, 4) + [[]] * (2 * nodes - 4), SIZE)
paced = SCRATCH / "paced"

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk:
    cluster = Cluster(SERVERS, aggregators=0, flags=["--keep", 1], PACED_WHILE=str(paced), PACED_MB_A_SECOND="3",
                      LD_PRELOAD=str(shim(Path(__file__).with_name("paced_disk.c"))))
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster, 2 * nodes, nodes, patience=300) as job:
        for number in 1, 2:
            require(job.save(load, "f", number).status == OK, "the disks have no room for a series of quick saves")
        require(eventually(lambda: shutil.disk_usage(disk).free > 1.2 * STORED, 30), "the expired checkpoint was not reclaimed")
        paced.touch()
        save = job.save(load, "f", 3)
        paced.unlink()
        verdict(save.status == OK, f"the slow save gives {NAMES[save.status]} after {save.seconds} s")
