#!/usr/bin/python3
"""Promises 13 and 70. An OpenMP thread adds a local scalar of the procedure that began the parallel region, and saves. The status must
not depend on which thread that is. What is on a stack is refused, the message names that cause, and with SAVE both succeed."""
from common import HERE
from kit import INVALID, OK, RELEASE, SCRATCH, Folder, run, verdict


def saves(attributes: str) -> list[str]:
    source = SCRATCH / "model.f90"
    source.write_text((HERE / "any_thread.f90").read_text().replace("target :: step", f"{attributes} :: step"))
    run("gfortran", "-O2", "-fopenmp", "-J", SCRATCH, "bindings/fortran/sheaf.f90", source, "-o", SCRATCH / "model",
        f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    return [run(SCRATCH / "model", thread, **Folder().env).strip() for thread in (0, 1)]


local, static = saves("target"), saves("save, target")
is_refused = all(it.startswith(f"{INVALID} ") and "stack" in it and "add_fields" in it for it in local)
verdict(is_refused and static == [str(OK)] * 2, f"the two threads' saves gave {local}, and with SAVE {static}")
