#!/usr/bin/python3
"""Promise 1, on Lustre: the metadata server crashes before it has committed a rename, and evicts the client, whose next sync
succeeds. The save must be there if it succeeds, and not if it fails. The next save must work."""
import re

from trap import OK, Folder, Job, MiB, Trap, image, name, restart, saves, verdict, whole

load, wrong = whole(MiB), []
for format in ["segments", "flat"]:
    folder = Folder(SHEAF_FORMAT=format, SHEAF_KEEP="1")
    saves(folder, load, "f", 1)
    trap = Trap(folder, log=True).on("rename * -> f.sheaf/2", "holdafter")
    with Job(folder, 2, **trap.env) as job:
        job.call("load", load)
        job.call("fill", 2)
        job.start("write", "f", 2)
        trap.wait()
        source = re.search(r"rename (\S+) -> f.sheaf/2", (trap.dir / "log").read_text())[1]
        (folder.dir / "f.sheaf/2").rename(folder.dir / source)
        trap.go()
        saved = job.finish()
        newest = 2 if saved.status == OK else 1
        has_file = format != "flat" or (folder.dir / "f").read_bytes() == image(MiB, newest)
        read = restart(folder, load, "f")
        following = job.save(load, "f", 3)
    if not has_file or (read.status, read.number, read.wrong, following.status) != (OK, newest, 0, OK):
        wrong.append(f"{format}: the save gave {name(saved.status)}, a restart {read[:3]}, the next save {name(following.status)}")
verdict(not wrong, wrong or "each save's outcome was true")
