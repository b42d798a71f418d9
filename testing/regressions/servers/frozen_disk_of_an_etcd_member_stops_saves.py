#!/usr/bin/python3
"""Promise 19: calls succeed without one of three catalog members. Each member's ext4 is frozen in turn, under a running job."""
import time
from contextlib import ExitStack

from steady_saver import SteadySaver, kit

FREEZE_SECONDS = 30

kit.require_root("mount a disk")
cluster = kit.Cluster(10, catalog="etcd")
disks = [cluster.dir / f"data/catalog-{member}" for member in range(3)]
with ExitStack() as stack:
    for disk in disks:
        image = kit.SCRATCH / f"{disk.name}.img"
        disk.mkdir(parents=True)
        kit.run("mkfs.ext4", "-q", image, "300M")
        kit.run("mount", "-o", "loop", image, disk)
        stack.callback(kit.attempt, "umount", "--lazy", disk)
        (disk / "lost+found").rmdir()
    stack.enter_context(cluster)
    stalls = []
    with SteadySaver(cluster) as saver:
        for disk in disks:
            kit.require(saver.goes_on(), "no save succeeds before the freeze")
            kit.run("fsfreeze", "--freeze", disk)
            try:
                thaw = time.monotonic() + FREEZE_SECONDS
                while time.monotonic() < thaw:
                    if not saver.goes_on(FREEZE_SECONDS):
                        stalls.append(f"no save succeeded while {disk.name} was frozen")
            finally:
                kit.run("fsfreeze", "--unfreeze", disk)
    problems = stalls + saver.problems()
kit.verdict(not problems, problems[:3] or f"all {saver.successes()} saves succeeded")
