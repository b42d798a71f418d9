#!/usr/bin/python3
"""Promises 48 and 59. Three ranks have handles of their own on one file. Rank 0 writes, syncs and goes to MPI_Finalize. Rank 1 has written
nothing, and a few calls in a row fail in its MPI_Finalize. Rank 2 has written half of its part, has not synced, and dies.
Nobody has closed the file, so the previous one must stay."""
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *

ON, NEVER = 10**9, 10**6
preload, steps_program = [shim(KIT / "fs_shim.c")], program("mpich", "steps.c")


def case(at):
    where, own = folder(rst=b"o" * 16), folder(n=bytes(8), on=ON.to_bytes(8, "little"))
    steps = ["open,0,self,w,rst", "0/put,0,a,0,8", "0/sync,0", "barrier", "2/put,0,u,8,4", "barrier", "1/sleep,500",
             f"1/sh,dd if={own / 'on'} of={own / 'n'} conv=notrunc status=none", "2/sleep,2000", "2/crash"]
    fault = dict(SHIM_COUNT=own / "n", SHIM_PREFIX=where, SHIM_AT=ON + at, SHIM_SPAN=3)
    job = Mpi("mpich", 3, where, [steps_program, *steps], preload=preload, each={1: fault}).wait(60)
    require(not job.hung and job.outcomes("put") == ["ok"] * 2, f"the job did not get to its end: {job}")
    return runs(where / "rst"), int.from_bytes((own / "n").read_bytes(), "little") - ON


control, calls = case(NEVER)
require(control == "o16", "without a fault the file was replaced too")
with ThreadPoolExecutor(2) as pool:
    wrong = {at: found for at, (found, _) in enumerate(pool.map(case, range(max(12, calls)))) if found != "o16"}
verdict(not wrong, f"the file, by the first call that failed: {wrong}" if wrong else "the previous file stayed")
