#!/usr/bin/python3
"""Promise 46: what has expired is freed. While other jobs make small calls without a pause, a job saves twenty checkpoints, of
which two are kept. The other eighteen must be gone within 150 s, which is five rounds. `suspect_after` is 40 s, so that a loaded machine can make
enough calls; with SUSPECT_AFTER=4, the default, it takes about 160 changes of the catalog a second. CONTROL=1 has no other jobs."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
# On a busy disk, syncs would keep the calls too few.
os.environ["TMPDIR"] = "/dev/shm"
from kit import *

load, nothing = layout([[(0, MiB)]], MiB), layout([[]], 1)
stop, calls = threading.Event(), []


def ask_without_a_pause():
    with Job(cluster, 1, 1) as job:
        job.call("load", nothing)
        while not stop.is_set():
            calls.append(job.call("read", "absent", 0, 0).status)


with Cluster(6, 0) as cluster:
    file = cluster.dir / "cluster.toml"
    cluster.sheaf("down", cluster.dir)
    file.write_text(file.read_text().replace("suspect_after = 4.0", f"suspect_after = {os.environ.get('SUSPECT_AFTER', 40)}.0"))
    cluster.up()
    others = [threading.Thread(target=ask_without_a_pause, daemon=True) for _ in range(0 if os.environ.get("CONTROL") else 6)]
    for thread in others:
        thread.start()
    with Job(cluster, 1, 1) as job:
        for number in range(1, 21):
            require(job.save(load, "f", number).status == OK, "a save failed")
        job.leave()
    objects = lambda: [len(found_in(cluster.dir, f"data/server-{server}/*.sealed")) for server in range(6)]
    began, before = time.time(), len(calls)
    is_freed = eventually(lambda: max(objects()) <= 4, 150)
    left, rate = objects(), (len(calls) - before) / (time.time() - began)
    stop.set()
    for thread in others:
        thread.join(60)
    verdict(is_freed, f"after {time.time() - began:.0f} s beside {rate:.0f} calls a second, the servers have {left} objects; two checkpoints need 4 at most")
