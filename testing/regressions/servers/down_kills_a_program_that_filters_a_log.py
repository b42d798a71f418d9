#!/usr/bin/python3
"""Row 151: `sheaf down` stops the cluster's processes, and so no others.

An operator's program works in the cluster's folder and writes beside a log, as `gzip -c log/server-0.log >log/server-0.log.gz` does.
It must outlive `sheaf down`. With CONTROL=1 its output has another name.
"""
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, require, verdict

with Cluster(servers=3, aggregators=1) as cluster:
    with open(cluster.dir / "log" / ("old.gz" if os.environ.get("CONTROL") else "server-0.log.gz"), "w") as output:
        other = subprocess.Popen(["gzip"], stdin=subprocess.PIPE, stdout=output, cwd=cluster.dir)
    down = cluster.sheaf("down", cluster.dir)
    other.communicate(b"")
    require(down.returncode == 0, f"`sheaf down` fails: {down.stderr}")
verdict(other.returncode == 0, f"after `sheaf down`, the operator's gzip has ended with {other.returncode}")
