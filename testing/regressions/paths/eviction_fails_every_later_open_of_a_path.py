#!/usr/bin/python3
"""On Lustre, an eviction loses the write of the job's record of a file, which is never synced. That may fail the save that is under way.
The job's next save meets no fault, and must succeed."""
from rig import HERE, Mpi, folder, require, runs, shim, verdict

where = folder(rst=b"o" * 16)
steps = " ".join(f"open,0,world,w,ufs:rst resize,0,0 write,0,{value},0,8 close,0" for value in "ab")
job = Mpi("mpich", 2, where, steps, preload=[shim(HERE / "evicted.c")], EVICTED_IN="write", EVICTED_RECORD=1).wait(200)
opens = job.outcomes("open")
require(len(opens) == 4, str(job))
left = runs(where / "rst")
verdict(left == "b16", f"the next open gave {opens[1::2]}, and the file is {left}")
