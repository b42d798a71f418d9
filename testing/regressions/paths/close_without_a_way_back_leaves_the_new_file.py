#!/usr/bin/python3
"""Promises 2 and 12: a failed attempt never becomes visible. In a close, the previous file cannot be given its second name, and the sync of
the folder fails too. The name must lead to the previous file."""
from rig import *

where, counter = folder(rst=b"o" * 4096), folder(count=bytes(8))
# The pattern fits "link /.../N.previous", and "fsync " of the folder itself.
job = Mpi("mpich", 1, where, "open,0,world,w,rst resize,0,0 put,0,a,0,8 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
          SHIM_COUNT=counter / "count", SHIM_VERBS=",link,fsync,", SHIM_MATCH="*[ s]", SHIM_AT=0, SHIM_SPAN=1000).wait()
require(job.outcomes("put") == ["ok"] and job.outcomes("close") == ["ERR_IO"], f"the job: {job}")
verdict(runs(where / "rst") == "o4096", f"the close failed, and the file has {runs(where / 'rst')}")
