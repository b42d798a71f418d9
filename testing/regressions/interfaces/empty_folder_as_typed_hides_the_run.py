#!/usr/bin/python3
"""Row 102, and the contract's "a model never starts cold by mistake".

A job saves with SHEAF_STORE="~/run", or with a carriage return at its end, and Sheaf takes the folder that is meant. Then a
script runs `mkdir -p "$SHEAF_STORE"`, which makes an empty one of just that name. With the same setting, the restart now
gets NOT_COMMITTED. With CONTROL=1 there is no mkdir.
"""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import KIT, NAMES, OK, Folder, Job, MiB, client, deal, layout, require, run, verdict

load, found = layout(deal(MiB, 65536, 1), MiB), {}
client(KIT / "rank.c")
for how in "tilde", "carriage return":
    home = Folder().dir
    os.chdir(home)
    folder = Folder(home / "run", HOME=str(home), SHEAF_STORE="~/run" if how == "tilde" else f"{home}/run\r")
    with Job(folder, 1, 1) as job:
        require(job.save(load, "f", 1).status == OK and (folder.dir / "f.sheaf/1").exists(), "the save fails")
        job.leave()
    if not os.environ.get("CONTROL"):
        run("sh", "-c", 'mkdir -p "$SHEAF_STORE"', **folder.env)
    with Job(folder, 1, 1) as job:
        found[how] = NAMES[job.joined.status or job.read(load, "f").status]
verdict("NOT_COMMITTED" not in found.values(), f"the restarts get {found}")
