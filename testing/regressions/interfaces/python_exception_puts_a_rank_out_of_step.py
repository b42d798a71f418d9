#!/usr/bin/python3
"""Promise 2: one rank's bad argument fails the call on all, and every rank gets the same status. On rank 0 alone, an array has a name that
UTF-8 cannot hold, or a signal's handler raises in one of the calls that are not a plain save. The next save must succeed on both ranks."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

PROGRAM = """
import signal, sys, time
import numpy, sheaf

class TimeIsUp(Exception): pass
def handler(*_): raise TimeIsUp("the time limit is near")
signal.signal(signal.SIGALRM, handler)

case, arrays = sys.argv[1], {"height": numpy.zeros(1000)}
with sheaf.Job.join() as job:
    job.save("sea", 1, arrays)
    if case == "begin": job.begin_save("sea", 2, arrays) if job.rank == 0 else None
    if "name" not in case: signal.setitimer(signal.ITIMER_REAL, 1) if job.rank == 0 else time.sleep(3)
    odd = {"height\\udc80": numpy.zeros(10)[::2]} if job.rank == 0 else arrays
    try:
        if case == "name": job.save("sea", 2, odd)
        if case == "name in background": job.begin_save("sea", 2, odd).wait()
        if case == "load": job.load("sea")
        if case == "load of nothing": job.load("lake")
        if case == "begin":
            if job.rank == 1: job.begin_save("sea", 2, arrays).wait()
            job.begin_save("sea", 3, arrays).wait()
    except (TimeIsUp, sheaf.Error): pass
    signal.setitimer(signal.ITIMER_REAL, 0)
    job.save("sea", 4, arrays)
"""
python = python_with_sheaf()
cases = ["name", "name in background", "load", "load of nothing", "begin"]
failed = [case for case in cases if Folder(SHEAF_LATENESS="30").sheaf("run", "-n", 2, "--", *python, "-c", PROGRAM, case).returncode]
verdict(not failed, f"the next save fails after: {failed}")
