#!/usr/bin/python3
"""Rows 181 and 23: builds with different protocols refuse each other, and one job's trouble does not hold up another's call.

After an upgrade of a cluster with etcd, some users still start jobs of 3f5e5dc8, which OLD_BUILD names. Nothing refuses their joins. Each
writes the catalog's head back without the fields that it does not know, which takes every server out of service, and makes each set all
aside if the catalog has ever been recovered. Here four old jobs start each second, as in a job array, and only try to read. With
CONTROL=1 those jobs are of this build."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Cluster, MiB, fixture, image, require, verdict
from operating import having_set_aside, is_purged

other = (RELEASE if os.environ.get("CONTROL") else fixture("OLD_BUILD")) / "sheaf"
(SCRATCH / "in").write_bytes(image(MiB, 1))

with Cluster(servers=5, aggregators=0, catalog="etcd") as cluster:

    def start(program, *words):
        env = os.environ | cluster.env | {"SHEAF_LOG": "off"}
        started.append(subprocess.Popen([program, *words], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
        return started[-1]

    require(cluster.sheaf("import", SCRATCH / "in", "ice", SHEAF_COMPRESS="off").returncode == 0, "the first save fails")
    for member in cluster.role("catalog"):
        cluster.destroy(member)
    cluster.sheaf("up", cluster.dir)
    require(cluster.sheaf("recover").returncode == 0, "the recovery fails")
    cluster.sheaf("purge")
    require(is_purged(cluster) and not having_set_aside(cluster), "the purge fails")

    started, save = [], None
    try:
        for turn in range(160):
            start(other, "export", "ice", SCRATCH / f"out{turn}")
            if turn == 8:
                began, save = time.time(), start(RELEASE / "sheaf", "import", SCRATCH / "in", "ocean")
            time.sleep(0.25)
            if save and save.poll() is not None:
                break
        status, seconds, aside = save.poll(), time.time() - began, having_set_aside(cluster)
    finally:
        for process in started:
            process.kill(), process.wait()
    outcome = "has not ended" if status is None else f"has ended with {status} {save.stderr.read().strip()}"
verdict(
    status == 0 and seconds < 15 and not aside, f"after {seconds:.0f} s a save of 1 MiB {outcome}; {len(aside)} servers have set all aside"
)
