#!/usr/bin/python3
"""Row 9: the newest checkpoint stays readable.

A folder that holds a cluster.toml is no store, and Sheaf itself puts one into a run's folder: by `sheaf up` or `sheaf init` on it, or
by a flat save of that name. Each succeeds. Every restart is then refused, and told to use the empty cluster.
With CONTROL=1 the commands get another folder.
"""
import os

from trap import OK, RELEASE, SCRATCH, Folder, Job, MiB, attempt, name, saves, verdict, whole

load, source, found = whole(MiB), SCRATCH / "input", {}
source.write_text("text")
for how in "up", "init", "import":
    folder = Folder()
    saves(folder, load, "f", 1)
    place = Folder().dir if os.environ.get("CONTROL") else folder.dir
    words = {"up": [place, "--servers", 3, "--aggregators", 0], "init": [place, "--catalog", "c0", "--servers", "s0,s1,s2"],
             "import": [source, "cluster.toml", "--store", place]}
    try:
        attempt(RELEASE / "sheaf", how, *words[how], SHEAF_FORMAT="flat")
    finally:
        attempt(RELEASE / "sheaf", "down", place)
    with Job(folder, 2) as job:
        found[how] = name(job.joined.status or job.read(load, "f").status)
verdict(set(found.values()) == {name(OK)}, f"the restarts get {found}")
