#!/usr/bin/python3
"""Row 146, and journal/bugs/failed-close-committed-from-outside.md: no other open commits the writes of a close that has failed.

Two ranks have a stored file open, each by itself, and have written and synced. The catalog's host is restarted with another key by
mistake. Rank 0's close fails. The operator puts the key back, and rank 1's close commits what rank 0 wrote.
With CONTROL=1 the catalog is only down meanwhile.
"""

import os
import shutil
import subprocess

from steps import RELEASE, SCRATCH, Cluster, Steps, eventually, exported, kill_and_wait, require, run, take, verdict

STEPS = ["open a self old sheaf:ocean", "meet", "write a 0+ 4096 b", "sync a", "pause key", "0: close a => first", "pause back",
         "1: close a => second"]

with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster:
    first = take(cluster, ["open a world new sheaf:ocean", "write_all a 0+ 4096 a", "close a"])
    require(not first.failures(), f"the first save fails: {first.failures()}")
    other = SCRATCH / "other"
    run(RELEASE / "sheaf", "init", other, "--catalog", "127.0.0.1", "--servers", "127.0.0.1,127.0.0.2")
    shutil.copyfile(cluster.dir / "cluster.toml", other / "cluster.toml")
    (other / "data").symlink_to(cluster.dir / "data")
    with Steps(cluster, STEPS) as job:
        job.reach("key")
        require(not job.failures(), f"the writes fail: {job.failures()}")
        kill_and_wait(cluster.role("catalog")[0]["pid"])
        command = ["sleep", "100"] if os.environ.get("CONTROL") else [RELEASE / "sheaf", "catalog", "--cluster", other, "--id", "0"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as mistaken:
            try:
                job.go("key")
                eventually(lambda: job.of("first"), 50)
                require(mistaken.poll() is None, "the catalog does not run with the other key")
            finally:
                mistaken.kill()
        cluster.up()
        job.go("back")
        job.finish()
    closes, file = job.of("first") + job.of("second"), exported(cluster, "ocean")
require(len(closes) == 2, f"the closes gave {closes}")
verdict(file == ("a*8192" if closes[0] else "b*8192"), f"the closes gave the classes {closes}, and the file has {file}")
