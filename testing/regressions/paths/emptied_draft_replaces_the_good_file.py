#!/usr/bin/python3
"""docs/paths.md: "If the file system fails a write, a resize or a sync, the close fails too." A save finds the disk full.
The program empties the file to free the room, and closes it. That must not replace the previous checkpoint."""
from rig import *

wrong = []
for flavour in FLAVOURS:
    where = folder(rst=b"o" * 16)
    trip = {1: {"TRIP": f"write 0 28 {where}/sheaf-incomplete/rst.*"}}
    steps = "open,0,world,w,rst resize,0,0 0/put,0,a,0,8 1/put,0,a,8,8 barrier resize,0,0 close,0"
    job = Mpi(flavour, 2, where, steps, preload=[shim(HERE / "trip.c")], each=trip).wait(120)
    require("tripped" in job.err and job.outcomes("resize") == ["ok"] * 4 and not job.hung, f"{flavour}: no write failed, or {job}")
    if runs(where / "rst") != "o16" or "ok" in job.outcomes("close"):
        wrong.append(f"{flavour}: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the previous file stayed")
