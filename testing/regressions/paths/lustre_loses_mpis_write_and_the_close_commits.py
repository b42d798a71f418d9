#!/usr/bin/python3
"""Promises 47 and 49, on Lustre. An eviction loses one of MPI's changes, and every sync succeeds. The close must leave all that was
written. If every try is lost, it must fail, and leave the previous file. Ranks that rightly write over each other's bytes must not pass
for such a loss."""
from rig import HERE, Mpi, folder, require, runs, shim, verdict

EVICTED = [shim(HERE / "evicted.c")]
# What is lost, the steps, and the file that they make.
CASES = [
    ("write", "resize,0,0 write,0,a,0,8", "a16"),
    ("write", "resize,0,0 0/put,0,a,0,16 barrier 1/put,0,b,4,4", "a4b4a8"),
    ("write", "resize,0,0 stride,0,2 0/put,0,a,0,4 1/put,0,b,0,4", "a2b2a2b2"),
    ("write", "resize,0,0 write,0,a,0,4 0/iput,0,b,8,8 wait", "a8b8"),
    ("truncate", "resize,0,0 write,0,a,0,4", "a8"),
]
wrong = []
for flavour in "mpich", "ompio":
    for lost, steps, due, always in [(*case, {}) for case in CASES] + [(*CASES[0][:2], "o16", {"EVICTED_ALWAYS": 1})]:
        where = folder(rst=b"o" * 16)
        driver = "ufs:" if flavour == "mpich" else ""
        job = Mpi(flavour, 2, where, f"open,0,world,w,{driver}rst {steps} close,0", preload=EVICTED, EVICTED_IN=lost, **always).wait(200)
        require(len(job.outcomes("close")) == 2, f"{flavour}, {steps}: {job}")
        if (runs(where / "rst"), job.outcomes("close")) != (due, ["ERR_IO" if always else "ok"] * 2):
            wrong.append(f"{flavour}, {steps}: the close gave {job.outcomes('close')}, and left {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "no close committed a loss")
