#!/usr/bin/python3
"""Row 70: Fortran saves the model's cells. A model adds its field too early, and then swaps two time levels with move_alloc. The save must
hold the field's values, or be refused. CONTROL=1 copies the new level into place."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE  # noqa: E402
from kit import OK, RELEASE, SCRATCH, Folder, run, verdict  # noqa: E402

flags = ["-DIN_PLACE"] if os.environ.get("CONTROL") else []
run("gfortran", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "swapped.F90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
status, wrong = map(int, run(SCRATCH / "model", **Folder().env).split())
verdict(status == OK and not wrong, f"the save gave {status}, with {wrong} wrong cells of 100")
