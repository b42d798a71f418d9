#!/usr/bin/python3
"""Promise 50. One rank's writes fail with EIO for good, as on a node that has lost its data servers. Its directory calls still work.
It has written nothing. It opens the file for reading, or closes a handle. A healthy rank's close must then still commit, and in good time."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *

ON = 10**9


def case(before, in_fault, is_sick):
    where, own = folder(rst=b"o" * 16), folder(n=bytes(8), on=(ON * is_sick).to_bytes(8, "little"))
    steps = [*before.split(), "0/put,0,a,0,8", "barrier", f"1/sh,dd if={own / 'on'} of={own / 'n'} conv=notrunc status=none",
             in_fault, "barrier", "0/close,0"]
    sick = dict(SHIM_COUNT=own / "n", SHIM_PREFIX=where, SHIM_VERBS=",write,", SHIM_AT=ON, SHIM_SPAN=ON)
    job = Mpi("mpich", 2, where, [program("mpich", "steps.c"), *steps], preload=[shim(KIT / "fs_shim.c")], each={1: sick}).wait(100)
    return "hung" if job.hung else runs(where / "rst")


def cases(is_sick):
    return {"open": case("0/open,0,self,w,rst", "1/open,1,self,r,rst", is_sick), "close": case("open,0,self,w,rst", "1/close,0", is_sick)}


control = cases(False)
require(set(control.values()) == {"a8o8"}, f"the control gave {control}")
found = cases(True)
verdict(set(found.values()) == {"a8o8"}, f"the healthy rank's close, after the sick one's call: {found}")
