#!/usr/bin/python3
"""Rows 24 and 135: a catalog that is away only delays a job, and a save needs room only for the new checkpoint beside the kept ones.
The servers have the room that docs/deploy.md asks for: `keep` + 1 checkpoints, one server's share, and the reserve. Early in a long save
the catalog is killed, and started again some seconds later. Writers then shun the servers that refused a stripe meanwhile, and store
the rest in narrow groups. The next save, which meets no fault, must not get SHEAF_NO_SPACE. With CONTROL=1 the catalog stays up."""

import os
import shutil
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import Cluster, Job, MiB, NAMES, OK, SCRATCH, deal, eventually, found_in, kill_and_wait, layout, mounted, require, shim, verdict

SERVERS, NODES, RANKS = 10, 2, 4
SIZE = int(os.environ.get("MIB", 192)) * MiB
STORED = SIZE * 9 // 8
ROOM = 2 * STORED + 2 * STORED // SERVERS + 32 * MiB
load = layout(deal(SIZE, 8192, RANKS), SIZE)
paced = SCRATCH / "paced"

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk:
    cluster = Cluster(
        SERVERS,
        aggregators=0,
        flags=["--keep", 1],
        PACED_WHILE=str(paced),
        PACED_MB_A_SECOND=os.environ.get("PACE", "0.7"),
        SHEAF_INTERFACE="lo",
        LD_PRELOAD=str(shim(Path(__file__).with_name("paced_disk.c"))),
    )
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster, RANKS, NODES, patience=300, log=os.environ.get("LOG", os.devnull)) as job:
        job.call("load", load)
        job.call("fill", 1)
        paced.touch()
        job.start("write", "f", 1)
        require(eventually(lambda: shutil.disk_usage(disk).used > STORED / 8, 60), "the save did not begin")
        if not os.environ.get("CONTROL"):
            kill_and_wait(cluster.role("catalog")[0]["pid"])
            time.sleep(float(os.environ.get("AWAY", 8)))
            cluster.up()
        time.sleep(8)
        paced.unlink()
        first = job.finish()
        time.sleep(5)
        taken = sum(part.stat().st_blocks * 512 for part in found_in(cluster.dir, "data/server-*/*.sealed"))
        second = job.save(load, "f", 2)
        verdict(
            (first.status, second.status) == (OK, OK),
            f"the first save gives {NAMES[first.status]} after {first.seconds} s, and takes "
            f"{taken / SIZE:.2f} times its size. The second gives {NAMES[second.status]}",
        )
