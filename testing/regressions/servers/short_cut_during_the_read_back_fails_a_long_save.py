#!/usr/bin/python3
"""Row 24: a cut of under 20 s only delays a job. The servers have the room that docs/deploy.md asks for, and healthy disks that need
a minute to read a save back. Meanwhile the network is away for 10 s. With CONTROL=1 it stays."""
import ctypes
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import OK, SCRATCH, Cluster, Job, MiB, deal, eventually, layout, mounted, name, require, require_root, run, shim, verdict

require_root("have a network of its own")
NEW_NETWORK = 0x40000000
require(ctypes.CDLL(None).unshare(NEW_NETWORK) == 0, "there is no network of its own")
run("ip", "link", "set", "lo", "up")

SERVERS, NODES, RANKS = 10, 3, 6
SIZE = 204 * MiB
STORED = SIZE * 9 // 8
ROOM = 2 * STORED + 2 * STORED // SERVERS + 32 * MiB
load = layout(deal(SIZE, 8192, RANKS), SIZE)
paced, begun = SCRATCH / "paced", SCRATCH / "begun"

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk, ThreadPoolExecutor() as pool:
    cluster = Cluster(SERVERS, aggregators=0, flags=["--keep", 1], PACED_WHILE=str(paced), PACED_BEGUN=str(begun), PACED_MB_A_SECOND="0.5",
                      SHEAF_INTERFACE="lo", LD_PRELOAD=str(shim(Path(__file__).with_name("paced_reads.c"))))
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster, RANKS, NODES, patience=300) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        paced.touch()
        call = pool.submit(job.save, load, "f", 2)
        require(eventually(lambda: begun.exists() or call.done(), 120), "the save did not get on")
        if not os.environ.get("CONTROL"):
            run("ip", "link", "set", "lo", "down")
        time.sleep(10)
        run("ip", "link", "set", "lo", "up")
        eventually(call.done, 3)
        paced.unlink()
        save = call.result()
        verdict(save.status == OK, f"the save gives {name(save.status)} after {save.seconds} s. {save.error}")
