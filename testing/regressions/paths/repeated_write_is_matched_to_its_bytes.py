#!/usr/bin/python3
"""Promises 12 and 13. One rank's write fails once. If the program writes the same bytes again, its close must succeed.
If it writes only others, or only some, the close must fail and leave the previous file."""
from rig import *

CASES = [("write,0,a,0,8 write,0,a,0,8", "a16"), ("write,0,a,0,8 write,0,a,0,4", "o16"),
         ("put,0,a,0,16 barrier put,0,a,0,8 put,0,a,8,8", "a16"), ("0/next,0,a,8 0/put,0,a,0,16", "a16"), ("put,0,a,0,8 stride,0,4 put,0,a,0,8", "o16")]
wrong = []
for flavour, (steps, expected) in itertools.product(["mpich", "ompio"], CASES):
    where = folder(rst=b"o" * 16)
    trip = {0: {"TRIP": f"write 0 28 {where}/sheaf-incomplete/rst.*"}}
    job = Mpi(flavour, 2, where, f"open,0,world,w,rst resize,0,0 {steps} close,0", preload=[shim(HERE / "trip.c")], each=trip).wait(120)
    require("tripped" in job.err and not job.hung, f"{flavour}, {steps}: no write failed, or {job}")
    if runs(where / "rst") != expected or (job.outcomes("close") == ["ok"] * 2) != (expected == "a16"):
        wrong.append(f"{flavour}, {steps}: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "just the drafts that lacked nothing were committed")
