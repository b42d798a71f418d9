#!/usr/bin/python3
"""Row 70: Fortran saves the model's cells. A model adds an allocatable field to a layout once, and never reallocates it. A procedure of
its own assigns `field = cshift(old, 1)`, of the same shape, for which gfortran moves the field. Each save must then hold the field's
values, or be refused."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE, SCRATCH, require, run  # noqa: E402
from kit import Folder, INVALID, OK, RELEASE, verdict  # noqa: E402

flags = ["-DPLAIN"] if os.environ.get("CONTROL") else []
run("gfortran", "-O2", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "assigned.F90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
saves = [tuple(map(int, line.split())) for line in run(SCRATCH / "model", **Folder().env).splitlines()]
require(len(saves) == 4, f"the model has printed {saves}")
verdict(set(saves) <= {(OK, 0), (INVALID, 0)}, f"(status, wrong cells of 1000 in the checkpoint) of each save: {saves}")
