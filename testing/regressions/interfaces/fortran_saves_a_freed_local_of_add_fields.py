#!/usr/bin/python3
"""Promises 1 and 70. The guide says to copy a component to an array of its own, and to add what is on the heap in add_fields. A model
does both there, with a local array. The checkpoint must hold its values, or the save must be refused. CONTROL=1 gives the array the
SAVE attribute."""
import os

from common import HERE
from kit import INVALID, OK, RELEASE, SCRATCH, Folder, run, verdict

wrong = {}
for kind in ["SAVED"] if os.environ.get("CONTROL") else ["ALLOCATED", "AUTOMATIC"]:
    run("gfortran", f"-D{kind}", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "scratch_field.F90", "-o", SCRATCH / "model",
        f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    saves = [tuple(map(int, line.split())) for line in run(SCRATCH / "model", **Folder().env).splitlines()]
    wrong[kind] = [save for save in saves if save not in [(OK, 0), (INVALID, 0)]]
verdict(not any(wrong.values()), f"(status, wrong cells) of the bad saves: {wrong}")
