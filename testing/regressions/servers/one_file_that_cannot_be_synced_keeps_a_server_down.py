#!/usr/bin/python3
"""The rule on damage: what is unreadable "stops no other", and sync_all.rs: "One bad inode must not keep a server from starting". One
sealed object of a server gives EIO to a sync. The server cannot start, so all its other stripes are out too. With CONTROL=1 there is no
error.
"""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, RELEASE, Cluster, Job, MiB, attempt, deal, kill_and_wait, layout, may_not_fire, require, shim, verdict  # noqa: E402

with Cluster(aggregators=1) as cluster:
    with Job(cluster, 2) as job:
        require(job.save(layout(deal(24 * MiB, 65536, 2), 24 * MiB), "f", 1).status == OK, "the save failed")
        job.leave()
    server = cluster.role("server")[0]
    kill_and_wait(server["pid"])
    bad = next((cluster.dir / server["dir"]).glob("*.sealed"))
    fault = {"LD_PRELOAD": str(shim(Path(__file__).with_name("one_file_fails_its_sync.c"))), "BAD_FILE": f"*/{bad.name}"}
    # The control syncs without a fault, and 0.3.0 syncs nothing as it starts.
    may_not_fire("one_file_fails_its_sync.c")
    started = attempt(RELEASE / "sheaf", "up", cluster.dir, **({} if os.environ.get("CONTROL") else fault))
    verdict(started.returncode == 0, f"the restart gives {started.returncode} {started.stderr.strip().rpartition('sheaf: ')[2]}")
