#!/usr/bin/python3
"""Rows 26 and 70. The Fortran module is installed as a source too, and a model's build compiles it with the model's own flags.
The example must still save under -fno-automatic and under -fno-realloc-lhs, which older models use."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import SCRATCH, attempt, run  # noqa: E402
from kit import Folder, MPIEXEC, RELEASE, verdict  # noqa: E402

failed = []
for flag in ["-O1"] if os.environ.get("CONTROL") else ["-fno-automatic", "-fno-realloc-lhs"]:
    run("gfortran", flag, "-J", SCRATCH, "-c", "bindings/fortran/sheaf.f90", "-o", SCRATCH / "sheaf.o")
    run("mpif90.openmpi", f"-J{SCRATCH}", "examples/heat/heat.f90", SCRATCH / "sheaf.o", "-o", SCRATCH / "heat",
        f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    done = attempt(*MPIEXEC["openmpi"], "-n", 1, SCRATCH / "heat", "heat", 10, **Folder().env)
    if "saved step 10" not in done.stdout:
        why = [line for line in done.stderr.splitlines() if "error" in line.lower() or "signal" in line]
        failed.append(f"{flag}: {' '.join(why[:1])}")
verdict(not failed, "; ".join(failed) or "the example saves")
