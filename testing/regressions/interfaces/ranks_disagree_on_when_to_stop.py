#!/usr/bin/python3
"""Promises 260 and 261. `sheaf_should_stop` gives all ranks one answer, without waiting for a save in the background.
If a rank is lost, all the others get an error. With 40 nodes the tree has three levels."""
import os
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from restarting import check, conclude, kept
from common import HERE
from kit import INVALID, OK, PEER_LOST, Folder, client

STOPPER = client(HERE / "stopper.c")


def stop(ranks, nodes, steps=20, gone=None, **env):
    """Each (status, step, stop) that a rank ends with, and whether the job has saved. The rank `gone` gives none."""
    folder = Folder(SHEAF_JOB=uuid.uuid4().hex, SHEAF_SIZE=str(ranks), **{name: str(value) for name, value in env.items()})
    own = [{"SHEAF_RANK": str(rank), "SHEAF_NODE": f"n{rank * nodes // ranks}"} for rank in range(ranks)]
    shared = os.environ | folder.env
    started = [subprocess.Popen([STOPPER, str(steps)], env=shared | more, stdout=subprocess.PIPE, text=True) for more in own]
    try:
        lines = [rank.communicate(timeout=120)[0].split() for number, rank in enumerate(started) if number != gone]
    finally:
        for rank in started:
            rank.kill()
    print(env, "the slowest rank's median, in microseconds:", max(int(line[4]) for line in lines if line), *lines[0][5:])
    return {tuple(map(int, line[1:4])) for line in lines}, kept(folder) == {"f": [1]}


check("no flag", stop(16, 1, steps=2000), ({(OK, 2000, 0)}, True))
for who in 0, 17, 39:
    check(f"rank {who}'s flag", stop(40, 40, AT=7, WHO=who, WHAT="flag"), ({(OK, 7, 1)}, True))
check("a null pointer", stop(6, 3, AT=7, WHO=3, WHAT="null"), ({(INVALID, 7, 1), (INVALID, 7, 0)}, True))
check("beside a save", stop(6, 3, AT=7, WHO=3, WHAT="save"), ({(OK, 20, 0)}, True))
check("a deadline that has passed", stop(6, 3, SHEAF_DEADLINE=int(time.time())), ({(OK, 1, 1)}, True))
check("a distant one", stop(6, 3, SLURM_JOB_END_TIME=int(time.time()) + 86400), ({(OK, 20, 0)}, True))
ends, has_saved = stop(6, 3, steps=1000, GAP=100, SLURM_JOB_END_TIME=int(time.time()) + 8)
check("a near one", ([(status, stopped) for status, _, stopped in ends], has_saved), ([(OK, 1)], True))


def lose(case):
    what, who = case
    limits = {"sleep": {"SHEAF_LATENESS": 10}, "pause": {"SHEAF_SILENCE": 5}}.get(what, {})
    ends, has_saved = stop(6, 3, gone=who, AT=7, WHO=who, WHAT=what, **limits)
    # A rank may be lost while the answer to the step before is still on its way, but the others have that answer.
    check(f"rank {who} does {what}", (ends == {(PEER_LOST, 7, 1)} or ends, has_saved), (True, False))


with ThreadPoolExecutor(4) as pool:
    list(pool.map(lose, [(what, who) for what in ["sleep", "pause", "kill", "leave"] for who in [0, 1, 4, 5]]))
conclude()
