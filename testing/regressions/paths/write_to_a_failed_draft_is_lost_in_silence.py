#!/usr/bin/python3
"""Promise 12. Rank 0's close fails. Rank 1 then makes an independent write through the whole job's handle on that draft, which need not
know yet. That handle's close must fail on both ranks, and leave the previous file."""
from rig import KIT, Mpi, folder, require, runs, shim, verdict

STEPS = "0/open,0,self,w,rst 0/put,0,a,0,4 barrier open,1,world,w,rst get,1,0,4 barrier 0/close,0 barrier 1/put,1,b,8,4 close,1"
where, counter = folder(rst=b"o" * 16), folder(count=bytes(8))
job = Mpi("mpich", 2, where, STEPS, preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where, SHIM_COUNT=counter / "count",
          SHIM_MATCH="fsync */rst*", SHIM_AT=1).wait(100)
require(job.outcomes("put")[:1] == ["ok"] and job.outcomes("close")[:1] == ["ERR_IO"], f"the fault missed the first close: {job}")
found = job.outcomes("close"), runs(where / "rst")
verdict(found == (["ERR_IO"] * 3, "o16"), f"the closes, and the file: {found}")
