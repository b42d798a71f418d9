#!/usr/bin/python3
"""Rows 135 and 46. Servers and etcd share a file system, with 300 MiB free above the reserve. One rank makes saves of 1,000 bytes with
SHEAF_KEEP=2000, which need 20 MiB together. All must succeed. Once the file has been removed, a save of 100 MiB must fit, as it did at
first. With CONTROL=1 the file keeps two checkpoints. WAIT=330 tries that last save again after etcd's compaction."""
import atexit
import os
import shutil
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, MiB, NAMES, OK, RELEASE, SCRATCH, attempt, eventually, found_in, layout, require, require_root, run, verdict

require_root("mount a file system")
SAVES, RESERVE, ROOM = 1300, 1280 * MiB, 300 * MiB
keep = "2" if os.environ.get("CONTROL") == "1" else "2000"
disk = SCRATCH / "disk"
disk.mkdir()
run("truncate", "-s", "11G", SCRATCH / "image")
run("mkfs.ext4", "-q", "-m0", SCRATCH / "image")
run("mount", "-o", "loop,nobarrier,noinit_itable", SCRATCH / "image", disk)
atexit.register(attempt, "umount", "--lazy", disk)
small, large = layout([[(0, 1000)]], 1000), layout([[(0, 100 * MiB)]], 100 * MiB)

cluster = Cluster(servers=3, aggregators=0, catalog="etcd")
cluster.dir = disk / "cluster"
cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")


def remove(file):
    run(RELEASE / "sheaf", "rm", file, **cluster.env)
    require(eventually(lambda: not found_in(cluster.dir, "**/*.sealed"), 60), f"the objects of {file} stay")


with cluster, Job(cluster, 1, 1, SHEAF_KEEP=keep) as job:
    # This stands for other files' checkpoints.
    run("fallocate", "-l", shutil.disk_usage(disk).free - RESERVE - ROOM, disk / "others")
    require(job.save(large, "large", 1).status == OK, "the large save does not fit at first")
    remove("large")
    for number in range(1, SAVES + 1):
        if (last := job.save(small, "small", number)).status != OK:
            break
    remove("small")
    again = job.save(large, "large", 1)
    if again.status != OK and "WAIT" in os.environ:
        time.sleep(int(os.environ["WAIT"]))
        again = job.save(large, "large", 1)
    databases, logs = (sum(path.stat().st_blocks for path in found_in(cluster.dir, name)) // 2048 for name in ("**/db", "**/*.wal"))
    verdict(last.status == again.status == OK,
            f"small save {number}: {NAMES[last.status]}. With no file left, 100 MiB: {NAMES[again.status]}. "
            f"etcd's databases take {databases} MiB, and its logs {logs}")
