#!/usr/bin/python3
"""Promise 89. Ranks take random turns at reading and overwriting one dataset, and check every read and the committed file. They do so
in a folder, with few descriptors, and on servers while one is killed and ranks are paused. Argument: another seed."""
import itertools
import random
import re
import signal
import sys
import time
from pathlib import Path

from steps import Cluster, Folder, Launch, descendants, eventually, hdf5_program, kill_and_wait, read_or_empty, require, send, verdict

SEED = int(sys.argv[1]) if sys.argv[1:] else 1
FEW_DESCRIPTORS = ["sh", "-c", '[ "$OMPI_COMM_WORLD_RANK" != 0 ] || ulimit -n 90; exec "$@"', "sh"]


def pause_ranks_and_kill_a_server(job, cluster):
    ranks = [pid for pid in descendants(job.process.pid) if read_or_empty(Path(f"/proc/{pid}/comm")).startswith("hdf5_turns")]
    chance = random.Random(SEED)
    for pauses in itertools.count():
        if job.process.poll() is not None or pauses == 200:
            return require(pauses > 2, "the job ended before the server was killed")
        if pauses == 2:
            kill_and_wait(cluster.role("server")[0]["pid"])
        paused = chance.choice(ranks)
        send(paused, signal.SIGSTOP)
        time.sleep(0.1)
        send(paused, signal.SIGCONT)
        time.sleep(0.1)


def mistake(store, ranks, threads, mpi="openmpi", wrapper=(), meanwhile=lambda job, store: None):
    with Launch(store, [*wrapper, hdf5_program("hdf5_turns.c", mpi), "sheaf:f.h5", SEED + ranks, 3000, threads], ranks, mpi) as job:
        require(eventually(lambda: "open" in job.out(), 100), f"the file was not opened: {job.err()[-300:]}")
        meanwhile(job, store)
        is_right = job.ends(300) and job.process.returncode == 0 and "right" in job.out()
        return not is_right and (re.findall("(?:wrong|sheaf): .*", job.err()) or ["it hangs or crashes"])[:2]


found = {"folder": mistake(Folder(), 5, "single"), "mpich, threads": mistake(Folder(), 2, "multiple", "mpich"),
         "few descriptors": mistake(Folder(), 12, "single", wrapper=FEW_DESCRIPTORS)}
with Cluster() as cluster:
    found["servers"] = mistake(cluster, 4, "multiple", meanwhile=pause_ranks_and_kill_a_server)
verdict(not any(found.values()), f"what went wrong: {found}")
