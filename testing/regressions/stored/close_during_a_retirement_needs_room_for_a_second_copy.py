#!/usr/bin/python3
"""docs/deploy.md: servers can be retired under running jobs. A job has written a file, which takes about half of the disks.
Two of six servers are then retired, and stay up. The job closes, which used to need room only for a manifest."""
from changing import *

SIZE = 120 * MiB  # 150 with parity
require_root("mount a disk")
disk = SCRATCH / "disk"
disk.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=290m,mode=755", "tmpfs", disk)
atexit.register(attempt, "umount", "--lazy", disk)
cluster = ClusterByHand(6, 0)
cluster.dir = disk / "cluster"
cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
with cluster, Steps(cluster, ["open a world new sheaf:f", f"write a 0+ {SIZE // 2} o", "pause written", "close a => close"]) as job:
    job.reach("written")
    time.sleep(5)
    used = shutil.disk_usage(disk).used // MiB
    change_list(cluster, retiring(4, 5))
    job.go("written"), job.finish(150)
    is_kept = job.of("close") == [0, 0] and exported(cluster, "f") == f"o*{SIZE}"
    verdict(is_kept, f"{used} of 290 MiB were used; the close gave {job.of('close')} after {job.of('close', 'seconds')} s {job.err()[-300:]!r}")
