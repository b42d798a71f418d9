#!/usr/bin/python3
"""Promise 7: a rank that is cut off for less than 20 s only delays its own job.
A node has just attached to rank 0's node. Before that can make its second connection, a firewall resets the first, and rejects its dials for three seconds."""
import re

from by_hand import *

with Cluster(3, 1) as cluster:
    ports = " ".join(re.findall(r":(\d+)\"", (cluster.dir / "cluster.toml").read_text()))
    resets = cluster.dir / "resets"
    firewall = ["env", f"LD_PRELOAD={shim(HERE / 'refused_redial.c')}", f"SPARED_PORTS= {ports} ", f"RESETS={resets}"]
    with Job(cluster, ranks=2, nodes=2, wrap=lambda rank: [] if rank else firewall) as job:
        require(eventually(resets.exists, 60), "no connection was reset")
        outcome = job.joined
        if outcome.status == OK:
            outcome = job.save(layout(deal(MiB, 8192, 2), MiB), "f", 1)
verdict(outcome.status == OK, f"the join and a save gave {named(outcome.status)} {outcome.error}")
