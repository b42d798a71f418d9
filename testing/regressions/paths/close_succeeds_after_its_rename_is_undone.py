#!/usr/bin/python3
"""Promise 47. A server of Lustre that crashes can undo a close's rename, and the sync of the folder then succeeds. The close must fail,
and leave its draft. There was a file before, or there was none."""
import os

from rig import HERE, Mpi, folder, reaches, require, runs, shim, verdict

wrong = []
for old in [{"rst": b"o" * 16}, {}]:
    where, gate = folder(**old), folder() / "gate"
    job = Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,a,0,16 close,0", preload=[shim(HERE / "trip.c")],
              TRIP=f"fsync 0 {gate} {where}")
    reaches(gate)
    require(runs(where / "rst") == "a16", "the job was not held after its rename")
    (where / "rst").unlink()
    for previous in where.glob("sheaf-incomplete/.rst/*.previous"):
        os.link(previous, where / "rst")
    gate.touch()
    found = job.wait(100).outcomes("close"), runs(where / "rst"), [runs(draft) for draft in where.glob("sheaf-incomplete/rst.*")]
    if found != (["ERR_IO"], "o16" if old else "no file", ["a16"]):
        wrong.append(found)
verdict(not wrong, f"the close, the file and the drafts: {wrong or 'as due'}")
