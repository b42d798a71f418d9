#!/usr/bin/python3
"""Promises 1 and 70. A Fortran model names the inside of its field with ASSOCIATE, and gives that to sheaf_write_all, sheaf_read_all and
set_attribute. Each must move those cells, or refuse. The control spells the section out."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *


def outcomes(*flags):
    run("gfortran", "-O2", *flags, "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "associate.F90", "-o", SCRATCH / "model",
        f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    return [tuple(map(int, line.split())) for line in run(SCRATCH / "model", **Folder().env).splitlines()]


require(outcomes() == [(OK, 0)] * 3, "the control went wrong")
found = outcomes("-DNAMED")
verdict(len(found) == 3 and set(found) <= {(OK, 0), (INVALID, 0)}, f"(status, wrong cells) of the write, the read and the attribute are {found}")
