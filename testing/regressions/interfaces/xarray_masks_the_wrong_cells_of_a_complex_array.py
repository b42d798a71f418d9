#!/usr/bin/python3
"""Promise 126: xarray gives the saved cells, and decodes _FillValue. One of two ranks saves the cells 0 and 1 of three, and Sheaf fills
the last. xarray must mask that one, and no other. CONTROL=1 has complex128 with a fill value of one number."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf  # noqa: E402
from kit import RELEASE, Folder, run, verdict  # noqa: E402

PROGRAM = """
import os
import numpy, sheaf, xarray

cases = [("complex128", 1e20)] if os.environ.get("CONTROL") else [("complex128", [-999.0, 0.0]), ("complex64", 1e20)]
with sheaf.Job.join() as job:
    for kind, fill in cases:
        block = sheaf.Block(numpy.array([0, 1], kind), (3,), (0,), attrs={"_FillValue": fill})
        job.save(kind, 1, {} if job.rank else {"psi": block})
        found = xarray.open_dataset(kind, engine="sheaf").psi.values
        if job.rank == 0 and numpy.isnan(found).tolist() != [False, False, True]:
            print(f"{kind} with the fill value {fill} gives {found.tolist()}")
"""
wrong = run(RELEASE / "sheaf", "run", "-n", 2, "--", *python_with_sheaf(), "-c", PROGRAM, **Folder().env).splitlines()
verdict(not wrong, "; ".join(wrong) or "only the filled cell is masked")
