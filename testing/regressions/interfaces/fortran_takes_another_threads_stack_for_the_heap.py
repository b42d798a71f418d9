#!/usr/bin/python3
"""Promises 13 and 70. An OpenMP thread adds a local scalar of the procedure that began the parallel region, and saves. The status must
not depend on which thread that is. docs/fortran.md refuses what is on a stack, and the message must name that cause and the remedy."""
from common import HERE
from kit import INVALID, RELEASE, SCRATCH, Folder, run, verdict

run("gfortran", "-O2", "-fopenmp", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "any_thread.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
said = [run(SCRATCH / "model", thread, **Folder().env).strip() for thread in (0, 1)]
verdict(all(it.startswith(f"{INVALID} ") and "stack" in it and "add_fields" in it for it in said), f"the two threads' saves gave {said}")
