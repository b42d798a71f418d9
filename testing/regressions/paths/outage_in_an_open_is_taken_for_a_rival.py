#!/usr/bin/python3
"""Promises 13 and 48 to 50. The file system fails from each point of an open in turn, until that open has returned. There is no rival,
so no call may give MPI_ERR_FILE_IN_USE. Afterwards the job saves, begins another save and dies, which must leave the file whole."""
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *

ON, OFF, LASTING = 10**9, 10**12, 10**6
preload = [shim(KIT / "fs_shim.c")]


def case(at):
    """What has gone wrong, and how many calls the open has made."""
    where = folder(rst=b"o" * 16)
    own = folder(n=bytes(8), on=ON.to_bytes(8, "little"), off=OFF.to_bytes(8, "little"))
    switch = lambda to: f"sh,dd if={own / to} of={own / 'n'} conv=notrunc status=none"
    steps = [switch("on"), "open,0,world,w,rst", f"sh,cp {own / 'n'} {own / 'calls'}", switch("off"), "close,0",
             "open,1,world,w,rst", "put,1,c,8,4", "close,1", "open,2,world,w,rst", "put,2,d,0,2", "crash"]
    job = Mpi("mpich", 1, where, [program("mpich", "steps.c"), *steps], preload=preload, SHIM_COUNT=own / "n", SHIM_PREFIX=where,
              SHIM_MATCH="*", SHIM_AT=ON + at, SHIM_SPAN=LASTING).wait(100)
    require((own / "calls").exists(), f"the job did not get past its first open: {job}")
    wrong = set()
    if "IN_USE" in job.outcomes("open")[0]:
        wrong.add("the open blames a rival")
    if job.outcomes("open")[1:] != ["ok"] * 2 or (where / "rst").read_bytes() != b"oooooooocccc" b"oooo":
        wrong.add("the later saves go wrong")
    return wrong, int.from_bytes((own / "calls").read_bytes(), "little") - ON


wrong, calls = case(LASTING)
require(not wrong and 0 < calls < 500, f"without a fault: {wrong}, in {calls} calls")
with ThreadPoolExecutor(8) as pool:
    found = {at: wrong for at, (wrong, _) in enumerate(pool.map(case, range(calls))) if wrong}
verdict(not found, found or f"all was well after an outage from each of {calls} points")
