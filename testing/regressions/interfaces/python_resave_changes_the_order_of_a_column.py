#!/usr/bin/python3
"""Row 70, and docs/python.md: an array keeps the shape and order that it was saved with. A Fortran model of one column has t(1, 1, 30). A
script loads its checkpoint, perturbs it in place and saves it, as for an ensemble. The model must be able to restart from that."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf, run  # noqa: E402
from kit import Folder, verdict  # noqa: E402

PROGRAM = """
import sys
import numpy, sheaf

shape = (int(sys.argv[1]), 1, 30)
layout = {"t": sheaf.Block(numpy.zeros(shape, order="F"), shape, (0, 0, 0), order="F")}
with sheaf.Job.join() as model:
    model.save("column", 1, layout)
    arrays = sheaf.load("column")
    arrays["t"] += 0.01
    sheaf.save("column", 2, arrays)
    try: model.load_into("column", layout)
    except sheaf.Invalid as error: print(error)
"""
error = run(*python_with_sheaf(), "-c", PROGRAM, 2 if os.environ.get("CONTROL") else 1, **Folder().env).strip()
verdict(not error, error or "the model restarts")
