#!/usr/bin/python3
"""Row 29: `sheaf recover` does not guess. A mistyped number in `--without` is refused, and does not make every server set all aside."""
from by_hand import ClusterFile
from kit import Cluster, verdict

with Cluster(3, 0) as cluster:
    file = ClusterFile(cluster.dir / "cluster.toml")
    file.saves("ocean", 1)
    said = file.sheaf("recover", "--without", "2,30")
    file.saves("ocean", 2)
    aside = list(cluster.dir.glob("data/*/aside.*"))
verdict(said.returncode != 0 and "no server 30" in said.stderr and not aside, f"it says {said.stdout + said.stderr!r}")
