#!/usr/bin/python3
"""Promises 12 and 13. Rank 1's own handle is left to MPI, since it takes the disk for NFS. Rank 0 opens the file by itself, and has just copied it when rank 1
writes and closes. The job then dies. What rank 1 has closed must be in the file. So it must if the path has one of ROMIO's prefixes."""
from rig import *

wrong = []
for path, is_held in [("rst", True), ("ufs:rst", False)]:
    where, gates = folder(rst=b"o" * 16), folder()
    steps = [f"1/open,0,self,w,{path}", "barrier", f"0/open,0,self,w,{path}",
             f"0/pause,{gates}/opened", f"1/pause,{gates}/writer", "1/put,0,b,0,8", "1/close,0", "barrier", "crash"]
    trip = {0: {"TRIP": f"rename 0 {gates}/copied *.copy"}, 1: {"LD_PRELOAD": f"{layer('mpich')}:{shim(HERE / 'nfs.c')}"}}
    (gates / "opened").touch()
    job = Mpi("mpich", 2, where, [program("mpich", "steps.c"), *steps], preload=[shim(HERE / "trip.c")], each=trip)
    reaches(gates / "copied")
    if not is_held:
        (gates / "copied").touch()
        reaches(gates / "opened")
    (gates / "writer").touch()
    require(eventually(lambda: job.outcomes("put"), 60), f"rank 1 did not write: {job}")
    # A close may wait for the copy.
    eventually(lambda: job.outcomes("close"), 2)
    (gates / "copied").touch()
    require(job.wait().outcomes("close"), f"the job: {job}")
    if job.outcomes("close") != ["ok"] or not runs(where / "rst").startswith("b8"):
        wrong.append(f"{path}: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the closed writes were in the file")
