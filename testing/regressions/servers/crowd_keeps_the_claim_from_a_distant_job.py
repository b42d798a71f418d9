#!/usr/bin/python3
"""Promises 22 and 23. As busy_jobs_starve_a_distant_one, but the busy jobs are so many that some of them always want to claim too.
One more job is 300 ms from the catalog each way, and makes one small save. The control is that save before the others begin."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

BUSY_JOBS, DELAY, LIMIT = int(os.environ.get("JOBS", 64)), float(os.environ.get("DELAY", 0.3)), int(os.environ.get("LIMIT", 100))
LOAD = layout([[(0, 4096)]], 4096)
ending, counts = threading.Event(), []


def keep_saving(cluster, file):
    with Job(cluster, 1, 1) as job:
        job.call("load", LOAD), job.call("fill", 1)
        number = 0
        while not ending.is_set():
            number += 1
            counts.append(job.call("write", file, number).status)


with Cluster(3, 1) as cluster:
    catalog = cluster.role("catalog")[0]["address"]
    distant = cluster.dir / "distant.toml"
    distant.write_text((cluster.dir / "cluster.toml").read_text().replace(catalog, slow_relay(catalog, lambda: DELAY)))
    with Job(cluster, 1, 1, patience=LIMIT, SHEAF_CLUSTER=str(distant)) as job:
        control = job.save(LOAD, "f", 1)
        require(control.status == OK and control.seconds < 10, f"the control failed: {control}")
        others = [threading.Thread(target=keep_saving, args=(cluster, f"busy-{n}")) for n in range(BUSY_JOBS)]
        for other in others:
            other.start()
        try:
            require(eventually(lambda: len(counts) > 4 * BUSY_JOBS, 60), "the other jobs did not start")
            saved = job.save(LOAD, "f", 2)
            holds, result = saved.status == OK, f"gave {NAMES[saved.status]} after {saved.seconds} s {saved.error}"
        except Hung:
            holds, result = False, f"had no outcome after {LIMIT} s"
        finally:
            ending.set()
            for other in others:
                other.join()
verdict(holds, f"beside {BUSY_JOBS} busy jobs, which made {len(counts)} saves, the save {result}; alone it took {control.seconds} s")
