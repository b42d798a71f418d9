#!/usr/bin/python3
"""Promise 13. A job that may have 128 descriptors has files open in ten folders. It renames the last folder, and closes them."""
from rig import *

opens = " ".join(f"open,{h},world,wc,{h}/rst put,{h},a,0,8" for h in range(10))
closes = " ".join(f"close,{h}" for h in range(10))
wrong = []
for flavour, sheaf in itertools.product(["mpich", "ompio"], [False, True]):
    where = folder()
    for h in range(10):
        (where / str(h)).mkdir()
    steps = f"{opens} sh,mv${{IFS}}9${{IFS}}done {closes}".split()
    job = Mpi(flavour, 1, where, ["prlimit", "--nofile=128", program(flavour, "steps.c"), *steps], sheaf).wait()
    is_right = job.is_clean and runs(where / "done/rst") == "a8"
    require(is_right or sheaf, f"{flavour} alone: {job}")
    if not is_right:
        wrong.append(f"{flavour}: {job}, {runs(where / 'done/rst')}")
verdict(not wrong, "; ".join(wrong) or "all were saved")
