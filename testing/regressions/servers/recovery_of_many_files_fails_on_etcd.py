#!/usr/bin/python3
"""Promise 29: `sheaf recover` finds all that was saved. The catalog has 3,000 files with long names, which is more than etcd takes in
one request by default. It is lost together with a server."""
from concurrent.futures import ThreadPoolExecutor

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


with kit.Cluster(10, catalog="etcd") as cluster:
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
    is_repaired = kit.eventually(lambda: cluster.status()["degraded_bytes"] == 0, 120)
kit.verdict(not lost and is_repaired, f"{len(lost)} of {len(reads)} files do not read back; redundancy is back: {is_repaired}")
