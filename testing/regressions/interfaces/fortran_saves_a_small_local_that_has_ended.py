#!/usr/bin/python3
"""Promises 1 and 70. Outside add_fields, a model adds what is on the stack: a scalar and a small array of procedures that then end,
a compiler's copy, and an array of the main program. Each save must be refused, and say what to do. With the SAVE attribute each must
store the right cells, as a threadprivate array must in any case."""
from common import HERE
from kit import INVALID, OK, RELEASE, SCRATCH, Folder, run, verdict

REFUSED, RIGHT = (INVALID, 0, 1), (OK, 0, 0)
wrong = {}
for flags in ["-O0", "-O2", "-O2 -DSAVED"]:
    run("gfortran", "-fopenmp", *flags.split(), "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "on_the_stack.F90",
        "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    saves = [tuple(map(int, line.split())) for line in run(SCRATCH / "model", **Folder().env).splitlines()]
    if saves != [RIGHT if "SAVED" in flags else REFUSED] * 4 + [RIGHT]:
        wrong[flags] = saves
verdict(not wrong, f"(status, wrong cells, whether the message names SAVE) of the bad runs: {wrong}")
