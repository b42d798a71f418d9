#!/usr/bin/python3
"""Rows 22, 56 and 149: every call ends, a close that fails commits nothing, and a wrong key is refused.

The operator changes the key, but overlooks two jobs that have a stored file open. One has only its close left. The other writes, syncs
and closes. The catalog refuses their key, and they wait for ever. With CONTROL=1 the cluster restarts with the same key.
"""

import os
import re
import shutil

from steps import RELEASE, SCRATCH, Cluster, Steps, exported, require, run, take, verdict

is_changed = not os.environ.get("CONTROL")


def rewriting(file: str, *after: str) -> list[str]:
    return [f"open a world old sheaf:{file}", "write_all a 0+ 4096 b", "sync a", "pause key", *after, "close a => close"]


with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster:
    for file in "ocean", "ice":
        first = take(cluster, [f"open a world new sheaf:{file}", "write_all a 0+ 4096 a", "close a"])
        require(not first.failures(), f"the first save fails: {first.failures()}")
    with Steps(cluster, rewriting("ocean")) as closer, Steps(cluster, rewriting("ice", "write_all a 0+ 4096 b", "sync a")) as writer:
        jobs = closer, writer
        for job in jobs:
            job.reach("key")
        run(RELEASE / "sheaf", "down", cluster.dir)
        if is_changed:
            run(RELEASE / "sheaf", "init", SCRATCH / "other", "--catalog", "127.0.0.1", "--servers", "127.0.0.1,127.0.0.2")
            shutil.copytree(SCRATCH / "other/secret", cluster.dir / "secret", dirs_exist_ok=True)
        cluster.up()
        for job in jobs:
            job.go("key")
        if not all(job.ends(90) for job in jobs):
            verdict(False, f"a job keeps waiting: {[job.err()[-300:] for job in jobs]}")
    failed = [bool(error) for job in jobs for error in job.of("close")]
    names_key = not is_changed or all(re.search("does not accept this key|key was not accepted", job.err()) for job in jobs)
    files = [exported(cluster, file) for file in ("ocean", "ice")]
holds = failed == [is_changed] * 4 and files == ["a*8192" if is_changed else "b*8192"] * 2 and names_key
verdict(holds, f"closes that fail: {failed}, the files: {files}, the key is named: {names_key}")
