#!/usr/bin/python3
"""Row 66: an attribute comes back as it was saved, or is INVALID. A script saves the values of a masked field at two stations, one of which
is on land. The masked item must be refused, or be NaN. It comes back as 0.0, which passes for a temperature.
CONTROL=1 gives the two as a masked array, and not as a list."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf
from kit import Folder, run, verdict

PROGRAM = """
import os
import numpy, sheaf

field = numpy.ma.masked_equal([1e20, 12.5], 1e20)
with sheaf.Job.join() as job:
    try:
        job.save("f", 1, {}, {"stations": field if os.environ.get("CONTROL") else [field[0], field[1]]})
        print(job.find("f").attrs["stations"].tolist())
    except sheaf.Invalid:
        print("a refusal")
"""
found = run(*python_with_sheaf(), "-c", PROGRAM, **Folder().env).strip()
verdict(found in ("a refusal", "[nan, 12.5]"), f"[masked, 12.5] gives {found}")
