#!/usr/bin/python3
"""Promise 29: `sheaf recover` finds all that was saved. The catalog has 3,000 files with long names, which is more than etcd takes in
one request by default. It is lost together with a server."""
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from steady_saver import kit, lose_catalog

SIZE = 4 * 8200
JOBS = 8
LOAD = kit.layout([[(0, SIZE)]], SIZE)
FILES = [(str(seed).rjust(1000, "x"), seed) for seed in range(1, 3001)]


def save(files):
    with kit.Job(cluster, 1, 1) as job:
        for file, seed in files:
            saved = job.save(LOAD, file, 1, seed)
            kit.require(saved.status == kit.OK, saved.error)
        job.leave()


def has_full_redundancy():
    # Each look reads every file's record, and competes with the repair.
    time.sleep(2)
    return cluster.status()["degraded_bytes"] == 0


kit.require_root("mount a disk")
cluster = kit.Cluster(10, catalog="etcd")
disks = cluster.dir / "data"
disks.mkdir(parents=True)
with ExitStack() as stack:
    kit.run("mount", "-t", "tmpfs", "-o", "size=2000m,mode=700", "tmpfs", disks)
    stack.callback(kit.attempt, "umount", "--lazy", disks)
    stack.enter_context(cluster)
    with ThreadPoolExecutor(JOBS) as pool:
        list(pool.map(save, [FILES[job::JOBS] for job in range(JOBS)]))
    cluster.destroy(cluster.role("server")[0])
    lose_catalog(cluster)
    recovery = cluster.sheaf("recover")
    if recovery.returncode:
        kit.verdict(False, recovery.stderr[-300:])
    with kit.Job(cluster, 1, 1) as reader:
        reads = [reader.read(LOAD, file, expected=seed) for file, seed in FILES[::20]]
    lost = [read for read in reads if read.status != kit.OK or read.wrong]
    is_repaired = kit.eventually(has_full_redundancy, 120)
kit.verdict(not lost and is_repaired, f"{len(lost)} of {len(reads)} files do not read back; redundancy is back: {is_repaired}")
