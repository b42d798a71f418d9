#!/usr/bin/python3
"""Rows 32 and 102. A script has SHEAF_STORE="~/run", or a carriage return at its end, and runs `mkdir -p "$SHEAF_STORE"`. A job saves.
Then a file that is none of Sheaf's appears in the folder of the other spelling. Only one has checkpoints, so the restart must find those.
With CONTROL=1 no such file appears.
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
    folder = Folder(home, HOME=str(home), SHEAF_STORE="~/run" if how == "tilde" else f"{home}/run\r")
    run("sh", "-c", 'mkdir -p "$SHEAF_STORE"', **folder.env)
    with Job(folder, 1, 1) as job:
        require(job.save(load, "f", 1).status == OK, "the save fails")
        job.leave()
    if not os.environ.get("CONTROL"):
        (home / "run").mkdir(exist_ok=True)
        (home / "run/namelist").write_text("&model /\n")
    with Job(folder, 1, 1) as job:
        found[how] = NAMES[job.joined.status or job.read(load, "f").status]
verdict(set(found.values()) == {"OK"}, f"the restarts get {found}")
