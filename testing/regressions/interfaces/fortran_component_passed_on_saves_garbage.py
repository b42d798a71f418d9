#!/usr/bin/python3
"""Promise 1: success means that the rank's bytes are stored. A Fortran model passes one component of its cells to a procedure of its
own, which adds that to a layout. The checkpoint must hold those values, or the save must refuse. In the control the procedure takes a pointer."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *


def outcome(*flags):
    run("gfortran", "-O2", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "passed_on.F90", "-o", SCRATCH / "model",
        f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    return tuple(map(int, run(SCRATCH / "model", **Folder().env).split()))


require(outcome("-DPOINTER") == (INVALID, 0), "a pointer to a component is not refused")
found = outcome()
verdict(found in [(OK, 0), (INVALID, 0)], f"(status, wrong cells of 1000 in the checkpoint) is {found}")
