#!/usr/bin/python3
"""Rows 149, 151 and 181: `sheaf up` returns when the cluster is ready, and builds with different protocols say so.

The package is upgraded while the cluster of 3f5e5dc8, which OLD_BUILD names, still runs. The new `sheaf up` exits with 0 and
says how to use the cluster, although no call can. With CONTROL=1 the cluster is stopped first.
"""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, fixture, run, verdict

old, cluster = fixture("OLD_BUILD") / "sheaf", Cluster(servers=3, aggregators=1)
try:
    run(old, "up", cluster.dir, *cluster.flags)
    if os.environ.get("CONTROL"):
        run(old, "down", cluster.dir)
    up, listed = cluster.sheaf("up", cluster.dir), cluster.sheaf("ls")
finally:
    cluster.__exit__()
holds = listed.returncode == 0 if up.returncode == 0 else "protocol" in up.stderr
verdict(holds, f"`sheaf up` exits with {up.returncode}, and `sheaf ls` with {listed.returncode}: {listed.stderr.strip()}")
