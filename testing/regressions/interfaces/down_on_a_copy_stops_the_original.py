#!/usr/bin/python3
"""sheaf down DIR stops the cluster in DIR. A copy of a running cluster's folder has its pid files too. Stopping the copy must leave the
original running. A folder that has been renamed is still the cluster's own."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

with Cluster(servers=3, aggregators=0) as cluster:
    run("cp", "-a", cluster.dir, SCRATCH / "copy")
    of_copy = run(RELEASE / "sheaf", "down", SCRATCH / "copy").strip()
    cluster.dir.rename(SCRATCH / "renamed")
    of_renamed = run(RELEASE / "sheaf", "down", SCRATCH / "renamed").strip()
    (SCRATCH / "renamed").rename(cluster.dir)
verdict((of_copy, of_renamed) == ("Stopped 0 processes.", "Stopped 4 processes."), f"the copy: {of_copy} Then the original: {of_renamed}")
