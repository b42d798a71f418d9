#!/usr/bin/python3
"""A limit that no design removes: what is added to a layout must outlive it, and a compiler's temporary copy does not. A Fortran model
passes one component of its cells to a procedure of its own, which adds that. The guide's two ways must hold: an array of its own is saved
with its later values, and a pointer to the component is refused."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import INVALID, OK, RELEASE, Folder, verdict
from common import HERE, SCRATCH, run


def outcome(*flags):
    run("gfortran", "-O2", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "passed_on.F90", "-o", SCRATCH / "model",
        f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    return tuple(map(int, run(SCRATCH / "model", **Folder().env).split()))


found = [outcome(), outcome("-DPOINTER")]
verdict(found == [(OK, 0), (INVALID, 0)], f"(status, wrong cells of 1000) is {found[0]} for an array and {found[1]} for a pointer")
