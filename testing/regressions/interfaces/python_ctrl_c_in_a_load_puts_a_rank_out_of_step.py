#!/usr/bin/python3
"""Promises 4 and 70, and docs/python.md: after Ctrl-C or a handler's exception "the ranks stay in step". Rank 0 gets SIGINT, or a SIGTERM whose handler
calls sys.exit, while it waits in a load. It catches that, and all ranks then save their state. That save must succeed on both ranks.
The control is a handler that raises a plain Exception."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

PROGRAM = """
import os, signal, sys, threading, time
import numpy, sheaf

def plain(*_): raise RuntimeError("the time limit is near")
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("the time limit is near"))
signal.signal(signal.SIGUSR1, plain)

arrays = {"height": numpy.zeros(1000)}
with sheaf.Job.join() as job:
    job.save("sea", 1, arrays)
    if job.rank == 0: threading.Timer(1, os.kill, [os.getpid(), getattr(signal, sys.argv[1])]).start()
    else: time.sleep(3)
    try: job.load_into("sea", arrays)
    except BaseException as error: print(job.rank, "load:", repr(error)[:150], flush=True)
    for number in 2, 3:
        try: job.save("sea", number, arrays), print(job.rank, "saved", flush=True)
        except sheaf.Error as error: print(job.rank, "save:", repr(error)[:150], flush=True)
"""
python = python_with_sheaf()


def saves(name):
    done = Folder(SHEAF_LATENESS="30").sheaf("run", "-n", 2, "--", *python, "-c", PROGRAM, name)
    print(name, done.stdout, sep="\n")
    return done.stdout.count("saved")


require(saves("SIGUSR1") == 4, "the control failed")
found = {name: saves(name) for name in ["SIGINT", "SIGTERM"]}
verdict(set(found.values()) == {4}, f"of the 4 later calls to save, so many succeeded: {found}")
