#!/usr/bin/python3
"""Promises 13 and 70, and docs/fortran.md: what is not on the heap can be added once for all calls. An OpenMP thread adds a local scalar
of the procedure that began the parallel region, and saves. With CONTROL=1 the first thread does that, on whose stack it is."""
import os

from common import HERE
from kit import OK, RELEASE, SCRATCH, Folder, run, verdict

run("gfortran", "-O2", "-fopenmp", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "any_thread.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
said = run(SCRATCH / "model", 0 if os.environ.get("CONTROL") else 1, **Folder().env).strip()
verdict(said == str(OK), f"the save gave {said}")
