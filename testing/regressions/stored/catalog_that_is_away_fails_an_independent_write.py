#!/usr/bin/python3
"""Promise 24: a catalog that is away only delays a job. Two ranks have a stored file open, and write independently while the catalog is away
for 70 s. All servers are up. The write and the close must succeed. In the control, which runs beside it, they write once the catalog is back."""
from changing import *

PIECE = 16 * MiB


def steps(file):
    return [f"open a world new sheaf:{file}", f"write a 0+ {PIECE} x", "sync a", "pause ready", f"write a {2 * PIECE}+ {PIECE} y", "close a"]


WHOLE = f"x*{2 * PIECE} y*{2 * PIECE}"
with ClusterByHand(6, 0) as cluster, Steps(cluster, steps("f")) as job, Steps(cluster, steps("control")) as control:
    job.reach("ready"), control.reach("ready")
    cluster.kill("catalog", 0)
    time.sleep(2.5)  # The servers' permissions to write have then lapsed.
    job.go("ready")
    time.sleep(67.5)
    cluster.start("catalog", 0)
    control.go("ready")
    job.finish(), control.finish()
    require(exported(cluster, "control") == WHOLE and not control.failures(), f"the control failed: {control.err()[-300:]}")
    found = exported(cluster, "f")
    verdict(found == WHOLE and not job.failures(), f"the file has {found}, and the failures are {job.failures()} {job.err()[-150:]!r}")
