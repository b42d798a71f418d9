#!/usr/bin/python3
"""Promises 1 and 70. A procedure adds a local array to a layout, and returns. A save or a load with that layout must be refused."""
from common import HERE, attempt
from kit import INVALID, RELEASE, SCRATCH, Folder, run, verdict

run("gfortran", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "ended_local.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
statuses = attempt(SCRATCH / "model", **Folder().env).stdout.split()
verdict(statuses == [str(INVALID)] * 2, f"the save and the load gave {statuses}")
