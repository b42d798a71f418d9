#!/usr/bin/python3
"""Promises 20, 25 and 26: when a rank dies the others get PEER_LOST, and no invariant breaks.
A job on three nodes reads a file with large attributes, and computes for twelve minutes. Meanwhile 300 other jobs do the
same and end without leaving, so the catalog gives up the outcome of that read. Then one rank dies in a save."""
from idle_job import *

RANKS, VICTIM, LATE = 6, 3, 5
saver, reader, live = (client(HERE / name) for name in ("many_files.c", "never_leaves.c", "loads_and_computes.c"))
with Cluster(2, 1, LD_PRELOAD=str(shim(HERE / "clock_shim.c")), CLOCK_JUMPS=str(SCRATCH)) as cluster:
    del cluster.env["LD_PRELOAD"]

    def alone(name, *command):
        return attempt(*command, SHEAF_JOB=name, SHEAF_RANK="0", SHEAF_SIZE="1", **cluster.env).returncode

    require(alone("large", saver, 0, 1, 1, 130_000) == OK, "the save failed")
    log = SCRATCH / "ranks.log"
    with Job(cluster, RANKS, 3, patience=45, log=log, SHEAF_LOG="error") as job:
        # A read of no bytes is how a load learns the arrays and attributes.
        load = layout([[]] * RANKS, 8)
        require(job.read(load, "member-0").status == OK, "the live job's read failed")
        with ThreadPoolExecutor(4) as pool:
            others = range(0 if "CONTROL" in os.environ else JOBS)
            require(not any(pool.map(lambda n: alone(f"reader-{n}", reader, "member-0"), others)), "a reader failed")
        with open(SCRATCH / str(maintenance_server(cluster)["pid"]), "ab", buffering=0) as jump:
            for seconds in 70, 660:
                jump.write(bytes(seconds))
                time.sleep(12)
        # A paused rank keeps the roll call open. The victim's node has answered it, and so must ask the catalog.
        job.ranks[LATE].stdin.write(b"write result 1\n")
        time.sleep(1)
        send(job.ranks[LATE].pid, signal.SIGSTOP)
        for rank in job.ranks[:LATE]:
            rank.stdin.write(b"write result 1\n")
        time.sleep(3)
        kill_and_wait(job.ranks[VICTIM].pid)
        time.sleep(2)
        send(job.ranks[LATE].pid, signal.SIGCONT)
        try:
            outcome = job.finish(without=[VICTIM])
        except Hung as error:
            verdict(False, f"{error}. {log.read_text()[-1500:]}")
        answers = [(NAMES[answer["status"]], answer["err"]) for answer in job.answers.values()]
        broken = [line for line in log.read_text().splitlines() if "invariant" in line or "one outcome" in line]
        verdict(outcome.status == PEER_LOST and not broken and "one outcome" not in str(answers), f"after {outcome.seconds} s the others get {answers}. {broken[:2]}")
