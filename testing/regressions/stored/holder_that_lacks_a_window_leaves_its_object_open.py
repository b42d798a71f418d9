#!/usr/bin/python3
"""Rows 83 and 140: a rank that holds a collective write stores a part of it, to make room for another file's, and has no memory
for the rest. Then the servers are restarted one at a time. No byte and no disk is lost, so a read must find the write, and the close
must commit it."""
from steps import HERE, SCRATCH, Cluster, Steps, exported, kill_and_wait, shim, verdict

# A window takes 2,049 of a rank's rows, and the rest need one of 64 KiB.
ROW, ROWS, SERVERS = 200, 2348, 4
EACH = ROW * ROWS


def column(index: int) -> list[str]:
    return [f"view f {2 * index * ROW}+ {ROW} {4 * ROW}", f"write_all f 0 {EACH} a"]


# The read comes while there are gaps between the rows, so that it looks at every layer.
STEPS = ["1: open g self new sheaf:g", "open f world new sheaf:f", *column(0), "pause written", "1: write g 0 900000 b", "pause flushed",
         "1: close g", "pause closed", f"read f 0 {EACH} => read", "meet", *column(1), "close f"]

lack = SCRATCH / "lack"
with Cluster(servers=SERVERS, aggregators=1) as cluster:
    with Steps(cluster, STEPS, preload=[shim(HERE / "no_second_window.c")], LACK=lack) as job:
        job.reach("written"), lack.touch(), job.go("written"), job.reach("flushed")
        lack.unlink(), job.go("flushed"), job.reach("closed")
        for index in range(SERVERS):
            kill_and_wait(cluster.role("server")[index]["pid"])
            cluster.up()
        job.go("closed"), job.finish()
    found = job.failures(), job.of("read", "found"), exported(cluster, "f")
verdict(found == ([], [f"a*{EACH}"] * 2, f"a*{4 * EACH}"), "calls that failed: {}; read: {}; committed: {}".format(*found))
