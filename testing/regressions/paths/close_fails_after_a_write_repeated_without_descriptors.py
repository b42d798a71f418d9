#!/usr/bin/python3
"""Promise 13. A write finds the disk full while its process can open no descriptor. The program repeats that write.
It has descriptors again before the close, which must succeed."""
from rig import *

CASES = {"repeated": ("put,0,b,8,8 limit,1000", "a8b8")}
wrong = []
for case, (steps, expected) in CASES.items():
    where = folder(rst=b"o" * 16)
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,8 limit,3 put,0,b,8,8 {steps} close,0",
              preload=[shim(HERE / "trip.c")], TRIP="write 2 28 */sheaf-incomplete/rst.*").wait()
    require([it == "ok" for it in job.outcomes("put")] == [True, False, True], f"the writes gave {job.outcomes('put')}")
    if job.outcomes("close") != ["ok"] or runs(where / "rst") != expected:
        wrong.append(f"{case}: the close gave {job.outcomes('close')}, and the file has {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "each close succeeded")
