#!/usr/bin/python3
"""Promises 19 and 29: one server of ten has a full disk, under a running job. Then the catalog and another server are lost."""
from contextlib import ExitStack

from steady_saver import SteadySaver, kit, lose_catalog, recover

kit.require_root("mount a disk")
cluster = kit.Cluster(10)
disk = cluster.dir / "data/server-0"
disk.mkdir(parents=True)
with ExitStack() as stack:
    kit.run("mount", "-t", "tmpfs", "-o", "size=30m,mode=700", "tmpfs", disk)
    stack.callback(kit.attempt, "umount", "--lazy", disk)
    stack.enter_context(cluster)
    with SteadySaver(cluster) as saver:
        kit.require(saver.goes_on(), "no save succeeds before the disk is full")
        filling = kit.attempt("dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k")
        kit.require("No space" in filling.stderr, f"the disk is not full: {filling.stderr}")
        if not all(saver.goes_on() for _ in range(20)) or any(status != kit.OK for status in list(saver.statuses.values())):
            kit.verdict(False, f"beside one full disk, the saves gave {saver.statuses}")
        cluster.destroy(cluster.role("server")[5])
        lose_catalog(cluster)
        recover(cluster, saver)
    problems = saver.problems(excused=[kit.UNAVAILABLE, kit.PEER_LOST])
kit.verdict(not problems, problems[:3] or "every save that succeeded is there, and no other")
