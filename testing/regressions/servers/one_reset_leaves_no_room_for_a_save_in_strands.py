#!/usr/bin/python3
"""Row 24: connections that are reset only delay a job.
The servers have the room that docs/deploy.md asks for: `keep` + 1 checkpoints, one server's share, and the reserve. Five nodes save in
strands to disks that need 38 s for it, and all connections are reset once when half is written. The nodes begin again beside their first
copies, and fill the disks. The save must free those copies, and not get SHEAF_NO_SPACE. With CONTROL=1 nothing is reset.
Deletions take 0.7 s, so that all nodes find the disks full while the first clean-up runs."""
import shutil
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
if not os.environ.get("IN_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, __file__], os.environ | {"IN_NAMESPACE": "1"})
from strands import requiring_strands
from trap import Cluster, Job, MiB, NAMES, OK, SCRATCH, deal, eventually, layout, mounted, require, require_root, run, shim, verdict

require_root("make a network namespace")
run("ip", "link", "set", "lo", "up")

SERVERS, NODES, RANKS = 10, 5, 10
SIZE = 640 * MiB
STORED = SIZE * 9 // 8
ROOM = 2 * STORED + 2 * STORED // SERVERS + 64 * MiB
load = layout(deal(SIZE, 1 << 16, RANKS), SIZE)
paced = SCRATCH / "paced"

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk:
    cluster = Cluster(SERVERS, aggregators=0, flags=["--keep", 1], PACED_WHILE=str(paced), PACED_MB_A_SECOND="2", PACED_UNLINK_MS="700",
                      LD_PRELOAD=str(shim(Path(__file__).with_name("paced_disk.c"))))
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster, RANKS, NODES, patience=300, wrap=requiring_strands) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        paced.touch()
        job.call("fill", 2)
        job.start("write", "f", 2)
        require(eventually(lambda: shutil.disk_usage(disk).used > 1.5 * STORED, 60), "the save was not caught halfway")
        if not os.environ.get("CONTROL"):
            run("ss", "-K", "-t", "state", "established")
        save = job.finish()
        paced.unlink()
        verdict(save.status == OK, f"the save gives {NAMES[save.status]} after {save.seconds} s")
