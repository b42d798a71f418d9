#!/usr/bin/python3
"""A cluster is put back from a backup on other hosts, so that all three etcd members have new addresses. etcd cannot start from such data.
Each member must say so, and the steps that it names must bring the checkpoint back."""
import sys

sys.dont_write_bytecode = True
from moving import *

with Cluster(4, 0, "etcd") as cluster:
    require(save(cluster, 1).status == OK, "the first save failed")
    members = cluster.role("catalog")
    run(RELEASE / "sheaf", "down", cluster.dir)
    move(cluster, *members)
    for number in range(3):
        log = SCRATCH / f"{number}.log"
        member = subprocess.Popen([RELEASE / "sheaf", "catalog", "--cluster", cluster.dir, "--id", str(number)], stderr=log.open("w"))
        has_explained = eventually(lambda: "data is for the peer address 127.0.0.1:" in log.read_text(), 60)
        member.kill(), member.wait()
        if not has_explained:
            verdict(False, f"member {number} says only: {log.read_text()[-200:]!r}")
    for member in members:
        shutil.rmtree(cluster.dir / member["dir"])
    attempt(RELEASE / "sheaf", "up", cluster.dir)
    recovered = cluster.sheaf("recover")
    with Job(cluster, 2) as job:
        read = job.read(load, "f", 0, 1) if job.joined.status == OK else job.joined
        job.leave()
    verdict(read.status == OK and not read.wrong, f"after `sheaf recover`, a restart gets {NAMES[read.status]}. {recovered.stderr}")
