#!/usr/bin/python3
"""Rows 44 and 182: a file remembers its `keep`, and a version refuses what it cannot read rightly.

A file on servers has SHEAF_KEEP=10 and six plain checkpoints, in a cluster that keeps three. The package is rolled back to
3f5e5dc8, which OLD_BUILD names. That build starts, takes one save, and drops four checkpoints and the file's number.
With CONTROL=1 this build does the same steps.
"""
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Cluster, MiB, attempt, fixture, image, require, verdict

other = (RELEASE if os.environ.get("CONTROL") else fixture("OLD_BUILD")) / "sheaf"
source = SCRATCH / "image"
source.write_bytes(image(MiB, 1))


def kept(cluster):
    listed = cluster.sheaf("ls", "ocean", "--json")
    require(listed.returncode == 0, listed.stderr)
    return [checkpoint["number"] for checkpoint in json.loads(listed.stdout)["files"][0]["checkpoints"]]


with Cluster(servers=4, aggregators=1, flags=["--keep", 3]) as cluster:
    for _ in range(6):
        require(cluster.sheaf("import", source, "ocean", SHEAF_KEEP="10", SHEAF_COMPRESS="off").returncode == 0, "a save fails")
    require(kept(cluster) == [1, 2, 3, 4, 5, 6], "SHEAF_KEEP was not heeded")
    cluster.sheaf("down", cluster.dir)
    # A refusal of either keeps the promise.
    attempt(other, "up", cluster.dir)
    saved = attempt("timeout", 40, other, "import", source, "ocean", **cluster.env)
    cluster.sheaf("down", cluster.dir)
    cluster.up()
    left = kept(cluster)
verdict(left[:6] == [1, 2, 3, 4, 5, 6], f"the seventh save ends with {saved.returncode}, and a file that keeps 10 has {left}")
