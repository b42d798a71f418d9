#!/usr/bin/python3
"""Rows 44 and 167: a file remembers its `keep`, on servers too, and `sheaf keep` spares files that have their own number.

The cluster keeps 5. A file gets its first checkpoint from an import, and four more from a job with SHEAF_KEEP=5. The operator
runs `sheaf keep 2`, and the next save without the variable drops three checkpoints too many.
With CONTROL=1 the import has SHEAF_KEEP=5 too.
"""
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Cluster, Job, MiB, deal, image, layout, require, verdict

source, load = SCRATCH / "image", layout(deal(MiB, 65536, 2), MiB)
source.write_bytes(image(MiB, 1))


def saves(cluster, numbers, **env):
    with Job(cluster, 2, **env) as job:
        for number in numbers:
            require(job.save(load, "ocean", number).status == OK, f"save {number} fails")
        job.leave()


with Cluster(servers=3, aggregators=1, flags=["--keep", 5]) as cluster:
    first = cluster.sheaf("import", source, "ocean", SHEAF_KEEP="5" if os.environ.get("CONTROL") else "")
    require(first.returncode == 0, first.stderr)
    saves(cluster, [2, 3, 4, 5], SHEAF_KEEP="5")
    require(cluster.sheaf("keep", 2).returncode == 0, "`sheaf keep` fails")
    saves(cluster, [6])
    [file] = json.loads(cluster.sheaf("ls", "ocean", "--json").stdout)["files"]
kept = [checkpoint["number"] for checkpoint in file["checkpoints"]]
verdict(kept == [2, 3, 4, 5, 6], f"a file that was saved with SHEAF_KEEP=5 keeps {kept}")
