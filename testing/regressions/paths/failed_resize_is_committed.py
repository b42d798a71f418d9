#!/usr/bin/python3
"""Promise 12. A program cuts its file with MPI_File_set_size, and closes it. If the ftruncate fails, the file must stay as it was.
If the file is being written in place, the close must sync the new size."""
from rig import *

TRIPS = [shim(HERE / "trip.c")]
wrong = []
for flavour in FLAVOURS:
    where = folder(rst=b"o" * 4096)
    steps = "open,0,world,w,rst write,0,a,0,1024 resize,0,2048 close,0"
    job = Mpi(flavour, 2, where, steps, preload=TRIPS, TRIP=f"truncate 0 5 {where}/sheaf-incomplete/rst.*").wait()
    require("tripped" in job.err and not job.hung, f"{flavour}: no ftruncate failed, or {job}")
    if runs(where / "rst") != "o4096" or "ok" in job.outcomes("close"):
        wrong.append(f"{flavour}: after a failed resize the file is {runs(where / 'rst')}")

    where, log = folder(rst=b"o" * 4096), folder() / "calls"
    steps = "open,0,self,w,rst open,1,self,w,rst put,0,a,0,1024 close,0 resize,1,1024 close,1"
    job = Mpi(flavour, 1, where, steps, preload=TRIPS, TRIP_LOG=log).wait()
    require(job.is_clean and runs(where / "rst") == "a1024", f"{flavour}: {job}")
    calls = [line.split(" ", 2) for line in log.read_text().splitlines()]
    verbs = [verb for _, verb, path in calls if Path(path).name.startswith("rst") and verb in ["truncate", "fsync"]]
    require("truncate" in verbs, f"{flavour}: the resize was not seen")
    if verbs[-1] != "fsync":
        wrong.append(f"{flavour}: a resize in place was not synced")
verdict(not wrong, "; ".join(wrong) or "no failed resize was committed, and the others were synced")
