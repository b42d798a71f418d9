#!/usr/bin/python3
"""Promise 48. Four ranks overwrite a file that is left to MPI, each by its own open, and the disk fills. Three close, and the job dies
while the fourth is half way. The restart must be told, and its command must bring the last save back."""
from in_place import move_copy_back
from rig import HERE, Mpi, require, runs, shim, small_disk, verdict

where = small_disk("1m")
(where / "rst").write_bytes(b"o" * 32)
WRITES = "open,0,self,w,rst 0/put,0,a,0,8 1/put,0,a,8,8 2/put,0,a,16,8 3/put,0,a,24,4 barrier"
CLOSES = "0/close,0 barrier 1/close,0 barrier 2/close,0 barrier"
steps = f"{WRITES} 0/sh,cat</dev/zero>fill||true barrier {CLOSES} crash"
job = Mpi("mpich", 4, where, steps, preload=[shim(HERE / "nfs.c")]).wait(100)
require(job.outcomes("put") == ["ok"] * 4 and len(job.outcomes("close")) == 3, f"the job: {job}")
(where / "fill").unlink()
move_copy_back(where)
verdict(runs(where / "rst") == "o32", f"the restart's command left {runs(where / 'rst')}")
