#!/usr/bin/python3
"""Row 50, K1. Rank 0 holds a descriptor of the file, for its header, and never opens it through MPI. Rank 1 saves its part through MPI.
Then rank 0 writes. There are no leases, as on Lustre. Either the file has both writes, or something fails, or Sheaf says what has
happened and keeps rank 0's bytes. CONTROL=1 runs without the layer."""

from rig import HERE, Mpi, folder, may_not_fire, os, require, runs, shim, verdict

where = folder(rst=b"o" * 16)
# Only the layer asks for a lease.
may_not_fire("no_leases.c")
steps = "0/fopen,1,rst barrier 1/open,0,self,w,rst 1/put,0,a,4,12 1/close,0 barrier 0/fput,1,h,0,4 0/fclose,1"
job = Mpi("mpich", 2, where, steps, not os.environ.get("CONTROL"), preload=[shim(HERE / "no_leases.c")]).wait(100)
require(not job.hung, "the job hung")
left = [runs(path) for path in where.rglob("rst*") if path.is_file()]
verdict(
    not job.is_clean or any(found.startswith("h4") for found in left),
    f"every call succeeded, on disk are {left}, and Sheaf said {job.notices}",
)
