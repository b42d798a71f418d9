#!/usr/bin/python3
"""Promises 7 and 8: what was saved can be found again, whatever other jobs do.
Job after job gets a long error and ends without leaving, so its record stays, with that error in it.
Jobs must be refused before the records pass 256 MiB. The cluster is then stopped and started."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

JOBS, AT_ONCE = 2200, 8
saver, reader = (client(Path(__file__).with_name(name)) for name in ("many_files.c", "never_leaves.c"))

with Cluster(2, 1) as cluster:
    def alone(name, *command):
        return attempt(*command, SHEAF_JOB=name, SHEAF_RANK="0", SHEAF_SIZE="1", **cluster.env).returncode

    require(alone("saver", saver, 0, 2, 1, 130_000) == OK, "the saves failed")
    with ThreadPoolExecutor(AT_ONCE) as pool:
        for jobs in range(0, JOBS, AT_ONCE):
            if status := max(pool.map(lambda job: alone(f"reader-{job}", reader, 130_000), range(jobs, jobs + AT_ONCE))):
                break
    require(jobs > 100 and status in (OK, NO_SPACE), f"job {jobs} ended with {status}")
    cluster.sheaf("down", cluster.dir)
    cluster.up()
    commands = (["verify", "member-0"], ["rm", "member-1"], ["recover"], ["ls"])
    results = {words[0]: cluster.sheaf(*words) for words in commands}
    failures = {name: done.stderr.strip()[:90] for name, done in results.items() if done.returncode}
    verdict(status == NO_SPACE and not failures, f"job {jobs} got {NAMES[status]}. After a restart these fail: {failures}")
