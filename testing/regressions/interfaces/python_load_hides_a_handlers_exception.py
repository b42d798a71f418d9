#!/usr/bin/python3
"""Row 125, and docs/python.md: a handler's exception comes out of the call on its own rank. A model's handler raises an ordinary
exception of its own while rank 0 waits in a load for a slower rank. That rank got Invalid in its place. The ranks must stay in step,
too."""
import os
import signal
import subprocess
import time

from common import python_with_sheaf
from kit import Folder, new_name, require, verdict

PROGRAM = """
import signal
import numpy, sheaf

class Preempted(Exception):
    pass

def preempted(*_):
    raise Preempted

signal.signal(signal.SIGTERM, preempted)
layout = {"field": numpy.ones(10)}
with sheaf.Job.join() as job:
    job.save("f", 1, layout)
    for load in lambda: job.resume("f", layout), lambda: job.load_into("f", layout), lambda: job.load("f"):
        print("ready", flush=True)
        if job.rank == 1:
            input()
        try:
            load()
            print("success", flush=True)
        except Exception as error:
            print(type(error).__name__, flush=True)
    print(job.checkpoints("f"))
"""
env = os.environ | Folder().env | {"SHEAF_JOB": new_name(), "SHEAF_SIZE": "2"}
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
ranks = [subprocess.Popen([*python_with_sheaf(), "-c", PROGRAM], env=env | {"SHEAF_RANK": str(rank)}, **pipes) for rank in (0, 1)]


def said():
    return [rank.stdout.readline().strip() for rank in ranks]


try:
    outcomes = []
    for _ in range(3):
        require(said() == ["ready"] * 2, "the ranks did not begin a load")
        time.sleep(2)
        ranks[0].send_signal(signal.SIGTERM)
        print(file=ranks[1].stdin, flush=True)
        outcomes.append(said())
    outcomes.append(said())
finally:
    for rank in ranks:
        rank.kill()
verdict(outcomes == [["Preempted", "Invalid"]] * 3 + [["[1]"] * 2], f"the ranks' outcomes are {outcomes}")
