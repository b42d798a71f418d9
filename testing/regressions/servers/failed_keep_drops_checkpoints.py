#!/usr/bin/python3
"""Rows 149 and 167: a command that fails says why, and a file keeps as many checkpoints as the cluster does.

A cluster keeps 5. While two of its three servers are down, `sheaf keep 1` and `sheaf keep 1 ocean` fail. They take effect all the same,
and the next save drops four checkpoints too many. With CONTROL=1 the commands are left out.
"""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Cluster, image, kill_and_wait, require, verdict

source = SCRATCH / "image"
source.write_bytes(image(65536, 1))


def save(cluster):
    saved = cluster.sheaf("import", source, "ocean")
    require(saved.returncode == 0, saved.stderr)


with Cluster(servers=3, aggregators=0, flags=["--keep", 5], SHEAF_INTERFACE="lo") as cluster:
    for _ in range(5):
        save(cluster)
    kill_and_wait(*(server["pid"] for server in cluster.role("server")[1:]))
    for words in [] if os.environ.get("CONTROL") else [(1,), (1, "ocean")]:
        failed = cluster.sheaf("keep", *words)
        require(failed.returncode != 0, "`sheaf keep` succeeds without a quorum")
        print(failed.stderr)
    require(cluster.sheaf("up", cluster.dir).returncode == 0, "the servers do not return")
    save(cluster)
    [file] = json.loads(cluster.sheaf("ls", "ocean", "--json").stdout)["files"]
kept = [checkpoint["number"] for checkpoint in file["checkpoints"]]
verdict(kept == [2, 3, 4, 5, 6], f"a `sheaf keep 1` that fails leaves {kept}")
