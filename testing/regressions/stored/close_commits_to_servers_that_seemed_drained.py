#!/usr/bin/python3
"""Promises 1 and 8: retiring servers loses nothing. A job has a file open. Two of six servers are retired, and are found drained just as
docs/deploy.md says. Before the operator has stopped them, the job writes and closes."""
from changing import *

SIZE = 48 * MiB
OPEN, REST = "open a world old sheaf:f", [f"write a 0+ {SIZE // 2} o", "close a => close", "pause closed"]


def survives(opens_first):
    with ClusterByHand(6, 0) as cluster:
        (SCRATCH / "empty").touch()
        require(cluster.sheaf("import", SCRATCH / "empty", "f").returncode == 0, "the import failed")
        # Two that do not hold the manifest which the open pins.
        sealed = lambda server: found_in(cluster.dir / server["dir"], "*.sealed")
        leaving = [server for server in cluster.role("server") if not sealed(server)][:2]
        with Steps(cluster, ([OPEN, "pause drained"] if opens_first else ["pause drained", OPEN]) + REST) as job:
            job.reach("drained")
            change_list(cluster, retiring(*(server["id"] for server in leaving)))
            require(cluster.status()["degraded_bytes"] == 0 and not any(map(sealed, leaving)), "they are not drained")
            job.go("drained")
            deadline = time.time() + 100
            while not (job.flags / "closed.ready").exists() and time.time() < deadline:
                time.sleep(0.001)
            kill_and_wait(*(server["pid"] for server in leaving))
            job.go("closed"), job.finish()
        require(job.of("close") == [0, 0], f"the close failed: {job.err()[-300:]}")
        return exported(cluster, "f") == f"o*{SIZE}"


require(survives(opens_first=False), "the control, which opens after the change, failed")
is_kept = survives(opens_first=True)
verdict(is_kept, "the file has survived" if is_kept else "the close succeeded, and without the two retired servers the file cannot be read")
