#!/usr/bin/python3
"""Promises 12 and 13. A write fails on a handle that has used the shared pointer, or has ended a split write. The program repeats it, which succeeds,
and so must its close. A close must still fail if the write is not repeated, or if the one that failed was itself shared or split.
The first case makes a new file, and has a control without the layer."""
from rig import *

REPEATED = "put,0,a,4,4 put,0,a,4,4"
CASES = [("write 1", f"shared,0,a,4 {REPEATED}", "a8"), ("write 1", f"ordered,0,a,4 {REPEATED}", "a8"),
         ("write 1", f"put,0,a,0,4 begin,0,a,0,0 end,0 {REPEATED}", "a8"), ("write 0", f"ishared,0,a,4 wait {REPEATED}", "a8"),
         ("write 1", "shared,0,a,4 put,0,a,4,4", "o16"), ("write 0", f"shared,0,a,4 {REPEATED}", "o16")]
CASES_OF_MPICH = [("write 1", f"begin,0,a,0,4 end,0 {REPEATED}", "a8"), ("write 0", f"begin,0,a,0,4 end,0 {REPEATED}", "o16")]
wrong = []
for sheaf in [False, True]:
    where = folder()
    steps = f"open,0,world,wc,rst shared,0,a,4 {REPEATED} close,0"
    job = Mpi("mpich", 1, where, steps, sheaf, preload=[shim(HERE / "trip.c")], TRIP=f"write 1 28 {where}/{'sheaf-incomplete/rst.*' if sheaf else 'rst'}").wait()
    require("tripped" in job.err, f"no write failed: {job}")
    if job.outcomes("close") != ["ok"] or runs(where / "rst") != "a8":
        require(sheaf, f"MPI alone: {job}")
        wrong.append(f"a new file: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
for flavour, cases in [("mpich", CASES + CASES_OF_MPICH), ("ompio", CASES)]:
    for trip, steps, expected in cases:
        where = folder(rst=b"o" * 16)
        # The pattern must not match the file in which MPI keeps the shared pointer.
        job = Mpi(flavour, 1, where, f"open,0,world,w,rst resize,0,0 {steps} close,0", preload=[shim(HERE / "trip.c")],
                  TRIP=f"{trip} 28 {where}/sheaf-incomplete/rst.{'?' * 16}").wait()
        require("tripped" in job.err and not job.hung, f"{flavour}, {steps}: no write failed, or {job}")
        if runs(where / "rst") != expected or (job.outcomes("close") == ["ok"]) != (expected == "a8"):
            wrong.append(f"{flavour}, {steps}: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "just the drafts that lacked nothing were committed")
