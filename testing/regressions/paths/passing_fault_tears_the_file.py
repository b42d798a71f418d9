#!/usr/bin/python3
"""Promise 12: until the close the previous file stays whole. One call fails once, with EIO, as the layer sets up its draft or its copy.
The job then writes, and dies. So brief a fault is no reason to leave the file to MPI."""
from in_place import linked, old_versions
from rig import HERE, Mpi, folder, require, runs, shim, verdict

FAULTS = ["open 0 5 sheaf-incomplete/rst.*", "fsync 0 5 *.copy", "open 0 5 *.copy"]
wrong = []
for fault in FAULTS:
    is_in_place = fault.endswith(".copy")
    where = linked() if is_in_place else folder(rst=b"o" * 16)
    job = Mpi("mpich", 2, where, "0/open,0,self,w,rst 0/put,0,x,0,8 0/crash barrier", preload=[shim(HERE / "trip.c")], TRIP=fault).wait()
    require("tripped" in job.err and not job.hung, f"{fault}: no call failed, or {job}")
    previous = old_versions(where) if is_in_place else [runs(where / "rst")]
    if previous != ["o16"] or job.outcomes("put") != ["ok"]:
        wrong.append(f"{fault}: the file is {runs(where / 'rst')}, after {job.notices[:1]}")
verdict(not wrong, "; ".join(wrong) or "the previous file stayed whole")
