#!/usr/bin/python3
"""Promise 48: if Sheaf has a file written in place, the restart after a crash is told, and its command leaves the last whole
save, or no file. A job that ends well leaves nothing beside the file."""
from crashes_in_place import APART, TOGETHER, save, usual, wrong_outcomes
from rig import Mpi, folder, verdict

# A handle of all ranks stays open, and the save that comes before the one that is cut short must not be undone.
LEAKED = "open,1,world,w,rst open,0,world,w,rst 0/put,0,b,0,16 close,0"
SECOND_BY_ONE = "0/open,0,self,wc,rst 0/put,0,b,0,16 0/close,0 0/open,0,self,w,rst 0/put,0,a,0,8"
ITS_END = "0/put,0,a,8,8 0/close,0 barrier"
CASES = {
    "a new file after its first close": (folder, [], APART, "no file"),
    "before the second part": (usual, [], (APART[0].removesuffix("1/put,0,a,8,4"), "1/put,0,a,8,8 1/close,0"), "o16"),
    "a second save beside a leaked handle": (usual, [], (f"{LEAKED} {TOGETHER[0]}", TOGETHER[1]), "b16"),
    "a write through a handle that was idle": (usual, [], (f"{LEAKED} 1/put,1,a,0,8", "0/put,1,a,8,8 close,1"), "b16"),
    "a second save beside another rank's idle handle": (usual, [], (f"1/open,1,self,w,rst barrier {SECOND_BY_ONE}", ITS_END), "b16"),
    "a second save beside an idle creator": (folder, [], (f"open,1,world,wc,rst {SECOND_BY_ONE}", ITS_END), "b16"),
}

wrong = wrong_outcomes(CASES)
save(where := usual(), [], f"{LEAKED} barrier crash")
restart = Mpi("mpich", 1, where, "open,0,world,r,rst get,0,0,16 close,0").wait(100)
if restart.outcomes("get") != ["=b16"]:
    wrong.append(f"an idle handle kept the restart from a whole save: {restart}")
verdict(not wrong, "; ".join(wrong) or "each restart was told")
