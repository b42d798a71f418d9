#!/usr/bin/python3
"""Promise 121: attributes come back as saved. A model saves the four words of its random generator as a list of integers. One is 2^63 or
more. They must come back, or the save must be refused, as it is in C. With CONTROL=1 all are below 2^63."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf  # noqa: E402
from kit import Folder, run, verdict  # noqa: E402

PROGRAM = """
import sys
import numpy, sheaf

state = [int(word) for word in sys.argv[1:]]
with sheaf.Job.join() as job:
    try: job.save("sea", 1, {"t": numpy.zeros(4)}, attrs={"state": state})
    except sheaf.Invalid: sys.exit()
    found = [int(word) for word in job.find("sea").attrs["state"]]
    if found != state: print(f"saved {state}, and loaded {found}")
"""
first = 0x1E3779B97F4A7C15 if os.environ.get("CONTROL") else 0x9E3779B97F4A7C15
error = run(*python_with_sheaf(), "-c", PROGRAM, first, 0x3F58476D1CE4E5B9, 0x14D049BB133111EB, 0x2545F4914F6CDD1D, **Folder().env).strip()
verdict(not error, error or "the words came back, or were refused")
