#!/usr/bin/python3
"""Rows 22 and 149: every call ends, and a wrong key gives a job DENIED.

The operator changes the key, but overlooks jobs that are computing. Their next calls begin after the change, so they cannot have
committed. The catalog answers that it refuses the key, and the ranks wait for ever, though their `secret/` has the new one.
One job saves, reads and saves again, on two nodes. Another has lost a rank meanwhile.
With CONTROL=1 the cluster restarts with the same key.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import DENIED, OK, PEER_LOST, RELEASE, SCRATCH, Cluster, Job, MiB, deal, layout, require, run, verdict

load, is_changed = layout(deal(MiB, 65536, 4), MiB), not os.environ.get("CONTROL")

with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster, Job(cluster) as job, Job(cluster) as bereft:
    require(job.save(load, "ocean", 1).status == OK and bereft.save(load, "ice", 1).status == OK, "the first save fails")
    run(RELEASE / "sheaf", "down", cluster.dir)
    if is_changed:
        run(RELEASE / "sheaf", "init", SCRATCH / "other", "--catalog", "127.0.0.1", "--servers", "127.0.0.1,127.0.0.2")
        shutil.copytree(SCRATCH / "other/secret", cluster.dir / "secret", dirs_exist_ok=True)
    cluster.up()
    calls = [job.save(load, "ocean", 2), job.read(load, "ocean"), job.save(load, "ocean", 3)]
    bereft.ranks[0].kill()
    bereft.ranks[0].wait()
    bereft.start("write", "ice", 2)
    calls.append(bereft.finish(without=[0]))
    with Job(cluster) as restarted:
        newest = restarted.read(load, "ocean")[:3]
statuses = [call.status for call in calls]
holds = statuses == [DENIED if is_changed else OK] * 3 + [PEER_LOST] and newest == (OK, 1 if is_changed else 3, 0)
names_key = not is_changed or all("does not accept this key" in call.error for call in calls)
verdict(holds and names_key, f"the calls get {statuses}, with {[call.error for call in calls]}, and a restart reads {newest}")
