"""Drives gone.F90."""
import os

from common import HERE
from kit import INVALID, OK, RELEASE, SCRATCH, Folder, run, verdict


def judge(flag):
    run("gfortran", "-O2", *([] if os.environ.get("CONTROL") else [flag]), "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "gone.F90",
        "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    found = tuple(map(int, run(SCRATCH / "model", **Folder().env).split()))
    allowed = [(OK, 0)] if os.environ.get("CONTROL") else [(OK, 0), (INVALID, 0)]
    verdict(found in allowed, f"(status, wrong cells of 1000 in the checkpoint) is {found}")
