#!/usr/bin/python3
"""Rows 101 and 135: under partial saves, wasted room does not grow, and a save needs room only for the new checkpoint beside the kept ones.
The servers have the room that docs/deploy.md asks for: `keep` + 1 checkpoints, half as much again for a file that is saved in part, one
server's share, and the reserve. With no fault, four ranks save a twelfth of the file five to eight times between whole saves.
None of those may get SHEAF_NO_SPACE. With CONTROL=1 the job has SHEAF_DOMAINS=exchange, and so writes no strands."""
import json
import os
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from strands import requiring_strands
from trap import Cluster, Job, MiB, NAMES, OK, deal, layout, mounted, verdict

SERVERS, NODES, RANKS = 10, 2, 4
SIZE, PIECE = 128 * MiB, 1 << 16
STORED = SIZE * 9 // 8
FOR_FILE = 2 * STORED * 3 // 2
WITH_REBUILD = FOR_FILE + FOR_FILE // SERVERS
# A sixty-fourth each for the reserve and the copies of the catalog, 1 MiB for each server, and 4 for the catalog.
ROOM = WITH_REBUILD + WITH_REBUILD // 32 + (SERVERS + 4) * MiB
lists = deal(SIZE, PIECE, RANKS)
whole = layout(lists, SIZE)
twelfths = [layout([np.column_stack((own[:, 0] + part * (PIECE // 12), own[:, 1] // 12)) for own in lists], SIZE) for part in range(8)]

with mounted("-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs") as disk:
    cluster = Cluster(SERVERS, aggregators=0, flags=["--keep", 1], SHEAF_INTERFACE="lo")
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    way = {"SHEAF_DOMAINS": "exchange"} if os.environ.get("CONTROL") else {"wrap": requiring_strands}
    with cluster, Job(cluster, RANKS, NODES, **way) as job:
        history = [whole] + [load for between in (6, 7, 5, 8) * 2 for load in (*twelfths[:between], whole)]
        times = 0.0
        for number, load in enumerate(history, 1):
            save = job.save(load, "f", number)
            if save.status != OK:
                verdict(False, f"save {number} gives {NAMES[save.status]}, beside a checkpoint that takes {times:.2f} times its size")
            if number < len(history) and history[number] is whole:
                times = json.loads(cluster.sheaf("verify", "f", "--json").stdout)["checkpoints"][-1]["stored_bytes"] / STORED
        verdict(True, f"all {len(history)} saves succeed")
