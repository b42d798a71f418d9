#!/usr/bin/python3
"""Promise 12: a file that is open in the job is written in place. Rank 0 has a descriptor, of which rank 1 learns through a lease.
Three of rank 1's opens of the file in a row fail with EIO, from each in turn. The descriptor's write must still reach the file."""
from rig import KIT, Mpi, folder, require, runs, shim, verdict

STEPS = "0/fopen,1,rst barrier 1/open,0,self,w,rst 1/put,0,a,0,4 1/close,0 barrier 0/fput,1,d,8,4"
wrong = []
for first in range(6):
    where, count = folder(rst=b"o" * 16), folder(n=bytes(8)) / "n"
    fault = dict(SHIM_PREFIX=where, SHIM_COUNT=count, SHIM_MATCH="open /rst", SHIM_AT=first, SHIM_SPAN=3)
    job = Mpi("mpich", 2, where, STEPS, preload=[shim(KIT / "fs_shim.c")], each={1: fault}).wait(100)
    require(any(count.read_bytes()) and job.outcomes("fput") == ["ok"], f"no call was counted, or {job}")
    if not runs(where / "rst").endswith("d4o4"):
        wrong.append(f"from open {first}: the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the descriptor kept its file")
