#!/usr/bin/python3
"""Promise 1: a checkpoint that shows full redundancy survives the loss of a failure domain.
A file is saved on six servers, which are then put into three racks. Once `sheaf status` and `sheaf verify` find nothing
amiss, a rack is lost."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

load = layout(deal(16 * MiB, 65536, 2), 16 * MiB)
with ClusterByHand(servers=6, aggregators=1) as cluster:
    with Job(cluster, ranks=2) as job:
        require(job.save(load, "f", 1).status == OK, "the save failed")
    file = cluster.dir / "cluster.toml"
    with_rack = lambda found: f'{found[0]}\nfailure_domain = "rack{int(found[1]) // 2}"'
    edited = file.with_suffix(".new")
    edited.write_text(re.sub(r'dir = "data/server-(\d)"', with_rack, file.read_text()))
    edited.rename(file)
    logs = lambda: "".join(log.read_text() for log in (cluster.dir / "log").iterdir())
    require(eventually(lambda: "servers_changed" in logs(), 60), "the cluster did not take up the racks")
    is_whole = lambda: cluster.status()["degraded_bytes"] == 0 and cluster.sheaf("verify", "f").returncode == 0
    if not eventually(is_whole, 120):
        verdict(False, "the file is never repaired")
    for server in cluster.role("server")[:2]:
        cluster.destroy(server)
    cluster.start("server", 0, 1)
    with Job(cluster, ranks=2) as job:
        read = job.read(load, "f")
    verdict(read.status == OK and read.wrong == 0, f"nothing was degraded, and after the loss of a rack the read gives {named(read.status)}")
