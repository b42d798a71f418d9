#!/usr/bin/python3
"""docs/deploy.md: jobs wait while the catalog is away, and only a call meets a refused key.

A job has a stored file open, and makes no call. The catalog's host runs with another key for 12 s, by mistake. Once the key is back,
the job has lost what it had synced. With CONTROL=1 the catalog is only down meanwhile.
"""

import os
import shutil
import subprocess
import time

from steps import RELEASE, SCRATCH, Cluster, Steps, exported, kill_and_wait, require, run, take, verdict

WRITING = ["open a world old sheaf:ocean", "write_all a 0+ 4096 b", "sync a", "pause key", "write_all a 8192+ 4096 b", "close a"]

with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster:
    first = take(cluster, ["open a world new sheaf:ocean", "write_all a 0+ 4096 a", "close a"])
    require(not first.failures(), f"the first save fails: {first.failures()}")
    other = SCRATCH / "other"
    run(RELEASE / "sheaf", "init", other, "--catalog", "127.0.0.1", "--servers", "127.0.0.1,127.0.0.2")
    shutil.copyfile(cluster.dir / "cluster.toml", other / "cluster.toml")
    (other / "data").symlink_to(cluster.dir / "data")
    with Steps(cluster, WRITING) as writer:
        writer.reach("key")
        kill_and_wait(cluster.role("catalog")[0]["pid"])
        command = ["sleep", "100"] if os.environ.get("CONTROL") else [RELEASE / "sheaf", "catalog", "--cluster", other, "--id", "0"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as mistaken:
            time.sleep(12)
            has_run = mistaken.poll() is None
            mistaken.kill()
        require(has_run, "the catalog does not run with the other key")
        cluster.up()
        writer.go("key")
        failures = writer.finish().failures()
    found = exported(cluster, "ocean")
verdict(not failures and found == "b*16384", f"the file has {found}, and the failures are {failures}")
