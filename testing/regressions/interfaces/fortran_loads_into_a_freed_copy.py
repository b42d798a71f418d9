#!/usr/bin/python3
"""Promises 1 and 70. add_fields adds a compiler's copy, a section of a local array, or an array that it then changes in one cell.
Every save must hold the cells as they were added, at any size and in any state of the heap. A load must be refused unless
the model keeps its cells."""
from common import HERE, attempt
from kit import RELEASE, SCRATCH, Folder, run, verdict

run("gfortran", "-fopenmp", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "freed_copy.F90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
done = attempt(SCRATCH / "model", **Folder().env)
printed = done.stdout.splitlines()
verdict(printed == ["ended"], f"the model's status is {done.returncode}, and it printed {printed}")
