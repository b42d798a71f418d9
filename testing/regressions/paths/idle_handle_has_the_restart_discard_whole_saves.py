#!/usr/bin/python3
"""Promises 47 and 48. A job leaks a handle, through which it writes nothing. It saves twice through others, and dies between saves.
The restart must find the second save, if need be after the command that it prints. CONTROL=1 closes the idle handle."""
import os

from rig import HERE, Mpi, folder, require, run, runs, shim, verdict

OLD = {"rst": b"o" * 16}
# Each has the files at the start, the ranks that open, their communicator, and the faults.
CASES = {
    "it created the file": ({}, "01", "world", []),
    "one rank saves": (OLD, "0", "self", []),
    "one rank saves on NFS": (OLD, "0", "self", [shim(HERE / "nfs.c")]),
}


def left_by(flavour, files, ranks, comm, faults):
    where = folder(**files)
    steps = [f"open,1,{comm},wc,rst", *["close,1"] * bool(os.environ.get("CONTROL"))]
    for letter in "ab":
        steps += [f"open,0,{comm},wc,rst", f"put,0,{letter},0,16", "close,0"]
    job = Mpi(flavour, 2, where, " ".join(f"{ranks}/{step}" for step in steps) + " barrier crash", preload=faults).wait(100)
    require(not job.hung and not job.errors and runs(where / "rst") == "b16", f"the saves: {job}")
    restart = Mpi(flavour, 1, where, "open,0,world,r,rst close,0").wait(100)
    require(restart.outcomes("open"), f"the restart: {restart}")
    for notice in restart.notices:
        if "run: " in notice:
            run("sh", "-c", notice.partition("run: ")[2])
    return runs(where / "rst")


found = {f"{case}, {flavour}": left_by(flavour, *how) for case, how in CASES.items() for flavour in ("mpich", "ompio")}
verdict(set(found.values()) == {"b16"}, f"the last close saved b16, and the restart and its command left {found}")
