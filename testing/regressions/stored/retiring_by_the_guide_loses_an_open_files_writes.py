#!/usr/bin/python3
"""Promises 7 and 31: retiring servers loses nothing. A job has written to an open file. Two of six servers are retired one after
the other, and each is stopped only when docs/deploy.md says so. Then the job closes."""
from changing import *

SIZE = 48 * MiB


def closes(stops):
    with ClusterByHand(6, 0) as cluster:
        (SCRATCH / "empty").touch()
        require(cluster.sheaf("import", SCRATCH / "empty", "f").returncode == 0, "the import failed")
        # Two that do not hold the manifest which the open pins.
        sealed = lambda server: found_in(cluster.dir / server["dir"], "*.sealed")
        leaving = [server for server in cluster.role("server") if not sealed(server)][:2]
        with Steps(cluster, ["open a world old sheaf:f", f"write a 0+ {SIZE // 2} o", "pause written", "close a => close"]) as job:
            job.reach("written")
            for server in leaving:
                change_list(cluster, retiring(server["id"]))
                # A fix may well keep this from coming true while the file is open.
                if eventually(lambda: cluster.status()["degraded_bytes"] == 0 and not sealed(server), 20) and stops:
                    cluster.destroy(server)
                    edit(cluster, lambda text: re.sub(rf'\[\[servers\]\]\nid = {server["id"]}\n[^\[]*', "", text))
            job.go("written"), job.finish(150)
        return job.of("close") == [0, 0] and exported(cluster, "f") == f"o*{SIZE}", job.err()[-250:]


require(closes(stops=False)[0], "the control, in which the servers go on running, failed")
is_kept, why = closes(stops=True)
verdict(is_kept, "the close has committed" if is_kept else f"the close fails, and the job's writes are lost: {why}")
