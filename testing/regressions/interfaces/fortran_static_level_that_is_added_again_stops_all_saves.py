#!/usr/bin/python3
"""Row 70, and docs/fortran.md: to add a variable again replaces its entry. A model has two time levels, and adds the current one just
before each call. The layout must not keep both. CONTROL=1 uses only one."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE  # noqa: E402
from kit import OK, RELEASE, SCRATCH, Folder, require, run, verdict  # noqa: E402

flags = ["-DONE_LEVEL"] if os.environ.get("CONTROL") else []
run("gfortran", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "two_levels.F90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
statuses = list(map(int, run(SCRATCH / "model", **Folder().env).split()))
require(len(statuses) == 4, f"the model has printed {statuses}")
verdict(set(statuses) == {OK}, f"three saves and a load gave {statuses}")
