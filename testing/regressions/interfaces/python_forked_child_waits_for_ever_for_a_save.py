#!/usr/bin/python3
"""Promise 22, and docs/python.md: "A forked child that uses one gets `Invalid`." A program forks while a save is in the background, and the child
waits for that save, as an exit handler or a `finally` that it has inherited would. It must end. In the control the child makes a new save."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

PROGRAM = """
import os, sys, time
import numpy, sheaf

job, arrays = sheaf.Job.alone(), {"height": numpy.zeros(4_000_000)}
saving = job.begin_save("sea", 1, arrays)
child = os.fork()
if child == 0:
    try: saving.wait() if sys.argv[1] == "wait" else job.save("sea", 2, arrays)
    except sheaf.Invalid: pass
    sys.exit(0)
saving.wait()
for _ in range(100):
    if os.waitpid(child, os.WNOHANG)[0]: sys.exit(0)
    time.sleep(0.1)
os.kill(child, 9)
sys.exit(3)
"""
python = python_with_sheaf()
ends = {call: attempt(*python, "-c", PROGRAM, call, **Folder().env).returncode for call in ("save", "wait")}
require(ends["save"] == 0 and ends["wait"] in (0, 3), f"the program failed: {ends}")
verdict(ends["wait"] == 0, "the child has ended" if ends["wait"] == 0 else "the child still waits 10 s after the save has ended")
