#!/usr/bin/python3
"""Promise 7: a rank that is cut off for less than 20 s only delays its own job.
A node has found rank 0's node. Before it can attach, a firewall rejects its connections to that node for three seconds."""
import re

from by_hand import *

with Cluster(3, 1) as cluster:
    ports = " ".join(re.findall(r":(\d+)\"", (cluster.dir / "cluster.toml").read_text()))
    firewall = ["env", f"LD_PRELOAD={shim(HERE / 'refused_redial.c')}", f"SPARED_PORTS= {ports} "]
    try:
        with Job(cluster, ranks=2, nodes=2, patience=25, wrap=lambda rank: firewall if rank else []) as job:
            verdict(job.joined.status == OK, f"the join gave {named(job.joined.status)}: {job.joined.error}")
    except Hung:
        verdict(False, "not every rank has joined after 25 s")
