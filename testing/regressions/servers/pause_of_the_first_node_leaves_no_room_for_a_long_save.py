#!/usr/bin/python3
"""Rows 19 and 24: when an aggregator or a rank is paused for under 20 s, the call succeeds. The servers have the room that docs/deploy.md
asks for: `keep` + 1 checkpoints, one server's share, and the reserve. Three nodes save in strands to disks that need 35 s for it.
Halfway, the node of rank 0 is paused for 10 s. The healthy nodes close their links to it, and lose all that they had written. The save
must not get SHEAF_NO_SPACE. With CONTROL=1 nothing is paused."""
import os
import shutil
import signal
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import Cluster, Job, MiB, NAMES, OK, SCRATCH, deal, eventually, layout, mounted, require, shim, verdict

SERVERS, NODES, RANKS = 10, 3, 6
SIZE = 204 * MiB
STORED = SIZE * 9 // 8
ROOM = 2 * STORED + 2 * STORED // SERVERS + 32 * MiB
load = layout(deal(SIZE, 8192, RANKS), SIZE)
paced = SCRATCH / "paced"

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk:
    cluster = Cluster(SERVERS, aggregators=0, flags=["--keep", 1], PACED_WHILE=str(paced), PACED_MB_A_SECOND="0.7", SHEAF_INTERFACE="lo",
                      LD_PRELOAD=str(shim(Path(__file__).with_name("paced_disk.c"))))
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster, RANKS, NODES, patience=300, log=os.environ.get("LOG", os.devnull)) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        job.call("fill", 2)
        paced.touch()
        job.start("write", "f", 2)
        require(eventually(lambda: shutil.disk_usage(disk).used > 1.5 * STORED, 60), "the save was not caught halfway")
        paused = [] if os.environ.get("CONTROL") else job.ranks[:2]
        for rank in paused:
            rank.send_signal(signal.SIGSTOP)
        time.sleep(10)
        for rank in paused:
            rank.send_signal(signal.SIGCONT)
        save = job.finish()
        paced.unlink()
        verdict(save.status == OK, f"the save gives {NAMES[save.status]} after {save.seconds} s")
