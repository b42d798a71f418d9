#!/usr/bin/python3
"""docs/python.md: after Ctrl-C or a signal, "a handler's exception then comes out of the call on its own rank". Rank 0 gets SIGINT, or a SIGTERM whose
handler calls sys.exit, while it waits in a load. That very exception must come out, or `except sheaf.Error` takes it for a bad checkpoint and the
program runs on. The control is the same signal in a save."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

PROGRAM = """
import os, signal, sys, threading, time
import numpy, sheaf

signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, lambda *_: sys.exit("the time limit is near"))

arrays = {"height": numpy.zeros(1000)}
with sheaf.Job.join() as job:
    job.save("sea", 1, arrays)
    if job.rank == 0: threading.Timer(1, os.kill, [os.getpid(), getattr(signal, sys.argv[1])]).start()
    else: time.sleep(3)
    try: job.load_into("sea", arrays) if sys.argv[2] == "load" else job.save("sea", 2, arrays)
    except BaseException as error:
        if job.rank == 0: print(type(error).__name__, flush=True)
"""
python = python_with_sheaf()
WANTED = ["KeyboardInterrupt", "SystemExit"]


def raised(call):
    run_with = lambda name: Folder(SHEAF_LATENESS="10").sheaf("run", "-n", 2, "--", *python, "-c", PROGRAM, name, call)
    return [run_with(name).stdout.strip() for name in ["SIGINT", "SIGTERM"]]


require(raised("save") == WANTED, "the control failed")
found = raised("load")
verdict(found == WANTED, f"for SIGINT and SIGTERM, rank 0's load raised {found}")
