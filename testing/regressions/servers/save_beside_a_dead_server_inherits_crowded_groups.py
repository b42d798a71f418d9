#!/usr/bin/python3
"""Promise 1: a save survives the loss of a failure domain, also if it was written while another server was down.
A file is saved on six servers, which are then put into three racks. One server dies, and a small save succeeds before
any repair. That server returns, and another rack is lost."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

SIZE = 48 * MiB
whole, update = deal(SIZE, 65536, 2), [[(5, 100)], []]
with ClusterByHand(servers=6, aggregators=1) as cluster:
    with Job(cluster, ranks=2) as job:
        require(job.save(layout(whole, SIZE), "f", 1).status == OK, "the first save failed")
    file = cluster.dir / "cluster.toml"
    with_rack = lambda found: f'{found[0]}\nfailure_domain = "rack{int(found[1]) // 2}"'
    edited = file.with_suffix(".new")
    edited.write_text(re.sub(r'dir = "data/server-(\d)"', with_rack, file.read_text()))
    edited.rename(file)
    logs = lambda: "".join(log.read_text() for log in (cluster.dir / "log").iterdir())
    require(eventually(lambda: "servers_changed" in logs(), 60), "the cluster did not take up the racks")
    send(cluster.role("server")[5]["pid"], signal.SIGKILL)
    with Job(cluster, ranks=2) as job:
        saved = job.save(layout(update, SIZE), "f", 2)
    if saved.status != OK:
        verdict(False, f"with one server down the save gives {named(saved.status)}")
    cluster.start("server", 5)
    for server in cluster.role("server")[:2]:
        cluster.destroy(server)
    cluster.start("server", 0, 1)
    with Job(cluster, ranks=2) as job:
        read = job.read(layout(whole, SIZE), "f", 2, Model().after(whole, SIZE, 1).after(update, SIZE, 2))
    verdict(read.status == OK and read.wrong == 0, f"the save succeeded, and after the loss of a rack the read gives {named(read.status)}")
