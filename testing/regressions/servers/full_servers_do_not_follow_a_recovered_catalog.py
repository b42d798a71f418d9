#!/usr/bin/python3
"""Promise 29: all that was saved can be found again from the servers alone. Another program has filled each server's disk to the last
block, and the catalog is lost. After `sheaf recover` a job must restart. The control is that it does once there is room."""
from contextlib import ExitStack, suppress

from steady_saver import LOAD, kit, lose_catalog


def restarts(seconds: int) -> bool:
    with suppress(kit.Hung), kit.Job(cluster, 2, patience=seconds) as job:
        return job.joined.status == kit.OK and job.read(LOAD, "f")[:3] == (kit.OK, 1, 0)
    return False


def recovers(seconds: int) -> bool:
    return cluster.sheaf("recover").returncode == 0 and restarts(seconds)


kit.require_root("mount a disk")
cluster = kit.Cluster(4, 0)
disks = [cluster.dir / f"data/server-{number}" for number in range(4)]
with ExitStack() as stack:
    for disk in disks:
        disk.mkdir(parents=True)
        kit.run("mount", "-t", "tmpfs", "-o", "size=60m,mode=700", "tmpfs", disk)
        stack.callback(kit.attempt, "umount", "--lazy", disk)
    stack.enter_context(cluster)
    with kit.Job(cluster, 2) as job:
        kit.require(job.save(LOAD, "f", 1).status == kit.OK, "the save failed")
        job.leave()
    for disk in disks:
        filling = kit.attempt("dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k")
        kit.require("No space" in filling.stderr, f"the disk is not full: {filling.stderr}")
    kit.require(restarts(60), "the full disks alone stop a restart")
    lose_catalog(cluster)
    holds = recovers(30)
    for disk in disks:
        (disk / "filler").unlink()
    kit.require(holds or recovers(100), "there is no restart although there is room")
kit.verdict(holds, "the job restarted" if holds else "the job restarted only once there was room")
