#!/usr/bin/python3
"""Promise 48. A job has no name service, and one of its ranks rewrites a file by itself. The job dies half way.
A whole version must be left, and the restart be told. The job's own other ranks must not be refused meanwhile."""
from in_place import move_copy_back
from rig import HERE, Mpi, folder, require, runs, shim, verdict

where = folder(rst=b"o" * 16)
steps = "0/open,0,self,w,rst 0/put,0,a,0,8 0/sync,0 barrier 1/open,0,self,w,rst barrier crash"
job = Mpi("ompio", 2, where, steps, preload=[shim(HERE.parent / "stored/without_a_name_service.c")]).wait(100)
require(not job.hung and job.outcomes("sync") == ["ok"], f"the save: {job}")
left = [runs(path) for path in where.rglob("rst*") if path.is_file()]
if "o16" not in left or job.errors:
    verdict(False, f"on disk are {left}, after {job}")
move_copy_back(where)
verdict(runs(where / "rst") == "o16", f"the restart's command left {runs(where / 'rst')}")
