#!/usr/bin/python3
"""Row 29. The power fails just after a save, and each server's catalog.m goes back to what it had when it was last
synced. The catalog is lost too, and one bit flips in each copy's record of the commit. `sheaf recover` must find the checkpoint, or refuse.
With CONTROL=1 the marks stay."""

import os
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import KIT, Cluster, Job, MiB, NAMES, OK, deal, kill_and_wait, layout, require, shim, verdict

load = layout(deal(4 * MiB, 8192, 4), 4 * MiB)
with Cluster(3, 0, LD_PRELOAD=shim(KIT.parent / "servers/synced_mark.c")) as cluster:
    folders = [cluster.dir / server["dir"] for server in cluster.role("server")]
    with Job(cluster) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        time.sleep(1)
        before = {path: path.read_bytes() for folder in folders for path in folder.glob("catalog.?")}
        require(job.save(load, "f", 2).status == OK, "the second save failed")
        kill_and_wait(*(process["pid"] for process in cluster.processes))
    cluster.destroy(cluster.role("catalog")[0])
    for path, old in before.items():
        new = bytearray(path.read_bytes())
        if path.suffix == ".m":
            synced = path.with_name("catalog.m.synced")
            path.write_bytes(new if os.environ.get("CONTROL") == "1" else synced.read_bytes() if synced.exists() else old)
        elif (at := new.rfind(b"files/f")) >= 0 and new[at : at + 200] != old[at : at + 200]:
            new[at] ^= 1
            path.write_bytes(new)
    cluster.up()
    recovered = cluster.sheaf("recover")
    if recovered.returncode != 0:
        verdict("gone or damaged" in recovered.stderr, f"the recovery refused: {recovered.stderr[:160]}")
    with Job(cluster) as job:
        newest, second = job.read(load, "f"), job.read(load, "f", 2)
    time.sleep(15)  # Its objects have been set aside by then.
    print(recovered.stdout, cluster.sheaf("purge").stdout)
    verdict(
        newest[:3] == (OK, 2, 0), f"the recovery succeeded, the newest is {newest.number}, and checkpoint 2 reads as {NAMES[second.status]}"
    )
