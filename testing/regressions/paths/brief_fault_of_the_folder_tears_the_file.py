#!/usr/bin/python3
"""Promise 12. The file's directory cannot be opened three times in a row, within a millisecond. The job then writes, and dies.
A file is to be left to MPI only after faults that last a second."""
from rig import *

wrong = []
for flavour, start in itertools.product(["mpich", "ompio"], [-1, 0]):
    where, count = folder(rst=b"o" * 16), folder(n=bytes(8)) / "n"
    job = Mpi(flavour, 1, where, "open,0,world,w,rst put,0,x,0,8 crash", preload=[shim(KIT / "fs_shim.c")], SHIM_COUNT=count,
              SHIM_PREFIX=where, SHIM_MATCH="open /.", SHIM_AT=start, SHIM_SPAN=3).wait()
    require(start == 0 or runs(where / "rst") == "o16", "the file is torn without a fault")
    if runs(where / "rst") != "o16":
        wrong.append(f"{flavour}: the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the previous file stayed whole")
