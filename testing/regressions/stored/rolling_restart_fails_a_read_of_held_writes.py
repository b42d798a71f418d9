#!/usr/bin/python3
"""Rows 83 and 140: the servers are restarted one at a time, just after a collective write that ranks hold. No disk is lost, so whatever
reads that write must find it: the program, or the compaction that many later writes bring about. The controls restart no server."""
from steps import Cluster, Steps, attempt, eventually, exported, kill_and_wait, require, verdict

RANKS, ROW, ROWS, WRITES = 3, 1024, 1100, 26
EACH = ROW * ROWS
OPEN, CLOSE = "open f world new sheaf:f", "close f"


def columns(indexes):
    return [step for at in indexes for step in [f"view f {at * RANKS * ROW}+ {ROW} {WRITES * RANKS * ROW}", f"write_all f 0 {EACH} a"]]


READING = [OPEN, f"write_all f 0+ {EACH} a", "pause written", f"0: read f 0 {RANKS * EACH} => read", "meet", CLOSE]
WRITING = [OPEN, *columns([0]), "pause written", *columns(range(1, WRITES)), CLOSE]


def stored_bytes(cluster):
    return int(attempt("du", "--summarize", "--block-size=1", cluster.dir / "data").stdout.split()[0])


def went_wrong(steps, size, restarts):
    with Cluster(servers=4, aggregators=1) as cluster:
        before = stored_bytes(cluster)
        with Steps(cluster, steps, ranks=RANKS, mpi="mpich") as job:
            job.reach("written")
            require(eventually(lambda: stored_bytes(cluster) > before + RANKS * EACH, 60), "the write has not reached the servers")
            for index in range(restarts):
                kill_and_wait(cluster.role("server")[index]["pid"])
                cluster.up()
            job.go("written"), job.finish()
        committed = exported(cluster, "f")
    read = job.of("read", "found") if "read" in job.names else []
    if committed not in (None, f"a*{size}") or set(read) - {"", f"a*{size}"}:
        verdict(False, f"wrong bytes: it has read {read}, and committed {committed}")
    return ["a call fails"] * bool(job.failures()) + ["the save is lost"] * (committed is None)


def cases(restarts):
    found = {"reading": went_wrong(READING, RANKS * EACH, restarts), "writing": went_wrong(WRITING, WRITES * RANKS * EACH, restarts)}
    return {case: wrong for case, wrong in found.items() if wrong}


require(not cases(0), "a control went wrong")
wrong = cases(4)
verdict(not wrong, f"after the restarts: {wrong or 'every call succeeds'}")
