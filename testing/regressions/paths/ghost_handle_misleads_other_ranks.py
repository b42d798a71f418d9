#!/usr/bin/python3
"""Promises 48 and 49. Two ranks write a file, and the file system fails rank 0's calls from each point of their close on. Once it is
well again, rank 1 saves the file by itself. That must not commit the bytes of a close that has failed.
Then both save, and die in a further save. The first of those must succeed, and the second must leave no trace.
In half of the cases the calls that fail take effect all the same."""
from concurrent.futures import ThreadPoolExecutor

from rig import *

ON, OFF, LASTING = 10**9, 10**12, 10**6
preload, steps_program = [shim(KIT / "fs_shim.c")], program("mpich", "steps.c")


def case(at, fault):
    """What has gone wrong, and how many calls the close has made."""
    where = folder(rst=b"o" * 16)
    own = folder(n=bytes(8), on=ON.to_bytes(8, "little"), off=OFF.to_bytes(8, "little"))
    switch = lambda to: f"0/sh,dd if={own / to} of={own / 'n'} conv=notrunc status=none"
    steps = ["open,0,world,w,rst", "write,0,b,0,4", switch("on"), "close,0", f"0/sh,cp {own / 'n'} {own / 'calls'}", switch("off"),
             f"0/sh,cp rst {own / 'after'}", "barrier", "1/open,1,self,w,rst", "1/put,1,c,8,4", "1/close,1", "barrier",
             "open,2,world,w,rst", "write,2,d,12,2", "close,2", "open,3,world,w,rst", "write,3,e,0,1", "barrier", "crash"]
    sick = dict(SHIM_COUNT=own / "n", SHIM_PREFIX=where, SHIM_AT=ON + at, SHIM_SPAN=LASTING, **fault)
    job = Mpi("mpich", 2, where, [steps_program, *steps], preload=preload, each={0: sick}).wait(120)
    require((own / "after").exists(), f"the job did not get past its first close: {job}")
    after, final = (own / "after").read_bytes(), (where / "rst").read_bytes()
    is_right = not job.hung and final[:8] == after[:8] and final[12:] == b"dddd"
    return None if is_right else f"{job}, {runs(where / 'rst')}", int.from_bytes((own / "calls").read_bytes(), "little") - ON


found = {}
for fault in [{}, dict(SHIM_VERBS=",rename,", SHIM_DONE=1)]:
    wrong, calls = case(LASTING, fault)
    require(not wrong and 0 < calls < 500, f"without a fault: {wrong}, in {calls} calls")
    with ThreadPoolExecutor(4) as pool:
        results = pool.map(lambda at: case(at, fault), range(calls))
        found |= {(at, len(fault)): wrong for at, (wrong, _) in enumerate(results) if wrong}
verdict(not found, f"by the first call that failed: {found}" if found else "all was well after a fault at each point")
