#!/usr/bin/python3
"""A rank adds to one segment now and then, so that each write is sealed by itself. All servers are paused just after the first, and two
are restarted after the second. The close must commit every byte."""
from changing import *

PIECE = 4 * MiB
steps = ["open a world new sheaf:f"]
for number, letter in enumerate("xyz"):
    steps += [f"write a {number * PIECE} {PIECE} {letter}", f"pause {letter}"]
with ClusterByHand(6, 0) as cluster, Steps(cluster, [*steps, "close a"], ranks=1) as job:
    servers = cluster.role("server")
    objects = lambda pattern: [file for server in servers for file in found_in(cluster.dir / server["dir"], pattern)]
    sealed_bytes = lambda: sum(os.stat(file).st_blocks * 512 for file in objects("*.sealed"))
    job.reach("x")
    time.sleep(1)
    for sent, seconds in (signal.SIGSTOP, 10), (signal.SIGCONT, 0):
        for server in servers:
            os.kill(server["pid"], sent)
        time.sleep(seconds)
    job.go("x"), job.reach("y")
    eventually(lambda: sealed_bytes() >= 2 * PIECE and not objects("*.open"), 60)
    for id in 2, 3:
        cluster.kill("server", id)
        cluster.start("server", id)
        require(eventually(lambda: cluster.is_up("server", id), 30), "the server did not start")
    job.go("y"), job.reach("z"), job.go("z"), job.finish()
    found = exported(cluster, "f")
    verdict(found == f"x*{PIECE} y*{PIECE} z*{PIECE}" and not job.failures(), f"the file has {found}, and the failures are {job.failures()}")
