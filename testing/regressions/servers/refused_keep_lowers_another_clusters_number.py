#!/usr/bin/python3
"""Rows 31 and 149: a wrong cluster file never loses what is stored, and a command that fails says why.

A cluster keeps 5. The file of a trial cluster was copied from its file, and has a new `id` but still the old addresses.
`sheaf keep 1` with that file is refused, since the catalog is another cluster's. It has changed that catalog all the same,
and the next save drops four checkpoints too many. So does `sheaf keep 1 FILE`.
With CONTROL=1 the refused command is `sheaf ls`.
"""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Cluster, image, require, verdict

source = SCRATCH / "image"
source.write_bytes(image(65536, 1))


def save(cluster):
    saved = cluster.sheaf("import", source, "ocean")
    require(saved.returncode == 0, saved.stderr)


def kept_after(*command):
    with Cluster(servers=3, aggregators=1, flags=["--keep", 5], SHEAF_INTERFACE="lo") as cluster:
        for _ in range(5):
            save(cluster)
        trial = cluster.dir / "trial.toml"
        trial.write_text((cluster.dir / "cluster.toml").read_text().replace('id = "', 'id = "trial-', 1))
        refused = cluster.sheaf(*["ls"] if os.environ.get("CONTROL") else command, "--cluster", trial)
        require(refused.returncode != 0 and "belongs to cluster" in refused.stderr, f"it is not refused: {refused.stderr}")
        save(cluster)
        [file] = json.loads(cluster.sheaf("ls", "ocean", "--json").stdout)["files"]
    return [checkpoint["number"] for checkpoint in file["checkpoints"]]


of_all, of_one = kept_after("keep", 1), kept_after("keep", 1, "ocean")
verdict(of_all == of_one == [2, 3, 4, 5, 6], f"a refused `sheaf keep 1` leaves {of_all}, and a refused `sheaf keep 1 ocean` {of_one}")
