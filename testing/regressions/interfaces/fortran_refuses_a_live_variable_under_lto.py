#!/usr/bin/python3
"""Promise 70. A model compiles the module with its own flags, -O3 -flto. Its add_fields adds a variable of the procedure that calls
the save, which outlives the call. The save must succeed. CONTROL=1 leaves out -flto."""
import os

from common import HERE
from kit import OK, RELEASE, SCRATCH, Folder, run, verdict

flags = [] if os.environ.get("CONTROL") else ["-flto"]
run("gfortran", "-O3", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "callers_local.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
found = run(SCRATCH / "model", **Folder().env).strip()
verdict(found == str(OK), f"the save gave {found}")
