#!/usr/bin/python3
"""Rows 22 and 149: every call ends, and a wrong key gives a job DENIED.

The operator changes the key, but overlooks a job that is computing. Its next save begins after the change, so it cannot have
committed. The catalog answers that it refuses the key, and the ranks wait for ever, though their `secret/` has the new one.
With CONTROL=1 the cluster restarts with the same key.
"""

import os
import select
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import DENIED, NAMES, OK, RELEASE, SCRATCH, Cluster, Job, MiB, deal, eventually, layout, require, run, verdict

load, log = layout(deal(MiB, 65536, 2), MiB), SCRATCH / "ranks.log"


def has_answered(job):
    return bool(select.select([job.pipe], [], [], 0)[0])


def keeps_waiting():
    return log.read_text().count("waiting to learn the outcome, because the catalog does not accept this key") >= 3


with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster, Job(cluster, 2, nodes=1, log=log) as job:
    require(job.save(load, "ocean", 1).status == OK, "the first save fails")
    run(RELEASE / "sheaf", "down", cluster.dir)
    if not os.environ.get("CONTROL"):
        run(RELEASE / "sheaf", "init", SCRATCH / "other", "--catalog", "127.0.0.1", "--servers", "127.0.0.1,127.0.0.2")
        shutil.copytree(SCRATCH / "other/secret", cluster.dir / "secret", dirs_exist_ok=True)
    cluster.up()
    job.start("write", "ocean", 2)
    eventually(lambda: has_answered(job) or keeps_waiting(), 120)
    if not has_answered(job):
        verdict(False, "a save that began after the key was changed keeps waiting")
    status = job.finish().status
verdict(status in (OK, DENIED), f"the save gets {NAMES[status] if isinstance(status, int) else status}")
