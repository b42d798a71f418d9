#!/usr/bin/python3
"""Promises 12 and 13. A write fails in its own call, on a handle that makes nonblocking ones. If the program writes the same bytes
again, its close must succeed. If it writes only some, or nothing, the close must fail and leave the previous file."""
from rig import *

CASES = [("write 0", "put,0,a,0,8 iput,0,a,0,8 wait", "a8"), ("aio 1", "iput,0,a,0,4 wait iput,0,a,4,4 put,0,a,4,4", "a8"),
         ("write 0", "iput,0,a,0,4 wait put,0,a,4,4 put,0,a,4,4", "a8"),
         ("aio 0", "iput,0,a,0,8 put,0,a,0,4", "o16"), ("aio 1", "iput,0,a,0,4 wait iput,0,a,4,4", "o16")]
wrong = []
for trip, steps, expected in CASES:
    where = folder(rst=b"o" * 16)
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst resize,0,0 {steps} close,0", preload=[shim(HERE / "trip.c")],
              TRIP=f"{trip} 28 {where}/sheaf-incomplete/rst.*").wait(120)
    require("tripped" in job.err and not job.hung, f"{steps}: no write failed, or {job}")
    if runs(where / "rst") != expected or (job.outcomes("close") == ["ok"]) != (expected == "a8"):
        wrong.append(f"{steps}: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "just the drafts that lacked nothing were committed")
