#!/usr/bin/python3
"""Rows 260 and 433: `should_stop` is true if any rank's flag is, and after an error. Rank 0 is paused, and rank 1 asks with its flag
set. It gets SHEAF_OK and 0, so it is told to go on against its own flag. With CONTROL=1 rank 0 is not paused.
"""
import os
import signal
from pathlib import Path

from trap import NAMES, Folder, Job, client, verdict

CALLER = client(Path(__file__).with_name("caller.c"))
paused = [] if os.environ.get("CONTROL") else [0]
with Job(Folder(), 2, 2, wrap=lambda rank: [CALLER], SHEAF_SILENCE="4") as job:
    job.call("stop", "-", 0)
    for rank in paused:
        job.ranks[rank].send_signal(signal.SIGSTOP)
    job.start("stop", "-", 1)
    answer = job.finish(without=paused)
verdict(answer.number == 1, f"with every flag set, should_stop gives {NAMES[answer.status]}, and stop = {answer.number}")
