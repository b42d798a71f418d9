#!/usr/bin/python3
"""Promise 48. Two ranks open a file apart. One closes its header, and opens the file again for its data. The job dies before the other
has closed. The restart's command must leave the last whole save. With CONTROL=1 the first rank writes both through one open."""
import os

from crashes_in_place import save, usual, wrong_outcomes
from rig import Mpi, runs, verdict

AGAIN = "" if os.environ.get("CONTROL") else "0/close,0 0/open,0,self,w,rst"
START = f"01/open,0,self,wc,rst barrier 0/put,0,a,0,4 {AGAIN} 0/put,0,a,4,4 0/close,0 barrier 1/put,0,a,8,4"

wrong = wrong_outcomes({"the last whole save was o16": (usual, [], (START, "1/put,0,a,12,4 1/close,0"), "o16")})
# Before the second rank has written, this cannot be told from two saves. The restart must still name the version.
for steps in START.partition(" 0/close,0 barrier")[0], START.partition(" barrier 1/put")[0]:
    save(where := usual(), [], f"{steps} barrier crash")
    said = Mpi("mpich", 1, where, "open,0,world,r,rst").wait(100).err
    if not any(runs(path) == "o16" and str(path) in said for path in where.glob("sheaf-incomplete/rst.*")):
        wrong.append(f"after {steps}, the restart names no whole version: {said}")
verdict(not wrong, "; ".join(wrong) or "the command left the last whole save")
