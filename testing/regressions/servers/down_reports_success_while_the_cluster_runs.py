#!/usr/bin/python3
"""Rows 149 and 151: `sheaf down` stops all, and a command that fails says so.

A cleaner of /tmp removes the pid files, which nothing has touched since the start. `sheaf down` then exits with 0 and stops
nothing, so a backup or a restore that follows it works on running servers. With CONTROL=1 the files stay.
"""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, found_in, has_ended, kill_and_wait, verdict

with Cluster(servers=3, aggregators=1) as cluster:
    pids = [process["pid"] for process in cluster.processes]
    try:
        for file in [] if os.environ.get("CONTROL") else found_in(cluster.dir, "run/*.pid"):
            file.unlink()
        down = cluster.sheaf("down", cluster.dir)
        running = [pid for pid in pids if not has_ended(pid)]
    finally:
        kill_and_wait(*pids)
verdict(down.returncode != 0 or not running, f"`sheaf down` exits with {down.returncode}, and {len(running)} processes still run")
