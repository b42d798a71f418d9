#!/usr/bin/python3
"""Rows 9 and 69: a reader gets the newest checkpoint that was saved. SHEAF_STORE is `$PWD/../restart`, and the user has come to $PWD
through a symbolic link, as from a home to a scratch file system. xarray and `cluster=` must use the folder to which the model saves."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import SCRATCH, python_with_sheaf, run  # noqa: E402
from kit import verdict  # noqa: E402

PROGRAM = """
import os
import numpy, sheaf, xarray
from sheaf._xarray import SheafBackend

sheaf.save("sea", 3, {"step": numpy.int64(3)}, cluster=os.environ["OTHER"])
with sheaf.Job.join() as job:
    job.save("sea", 70, {"step": numpy.int64(70)})
print(int(xarray.open_dataset("sea", engine=SheafBackend).step))
print(sheaf.load("sea", cluster=os.environ["SHEAF_STORE"])["step"])
"""
for name in "scratch/work", "scratch/restart", "home/restart":
    (SCRATCH / name).mkdir(parents=True)
(SCRATCH / "home/work").symlink_to(SCRATCH / "scratch/work")
work = SCRATCH / ("scratch/work" if os.environ.get("CONTROL") else "home/work")
found = run(*python_with_sheaf(), "-c", PROGRAM, SHEAF_STORE=f"{work}/../restart", OTHER=str(SCRATCH / "home/restart")).split()
verdict(found == ["70", "70"], "the model has saved step 70; xarray reads step {}, and cluster= step {}".format(*found))
