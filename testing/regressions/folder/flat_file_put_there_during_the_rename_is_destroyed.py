#!/usr/bin/python3
"""docs/folder.md: "Sheaf replaces or removes only a file that it knows for its own". A save has looked at DIR/FILE, and has asked for the
rename onto it. A person puts a file of their own there before the file system gets to that request."""
from trap import *

load, mine = whole(2 * MiB), b"the only copy of my results\n"
folder = Folder(SHEAF_FORMAT="flat")
saves(folder, load, "f", 1)
trap = Trap(folder).on("rename */image -> f", "hold")
with Job(folder, 2, **trap.env) as job:
    job.call("load", load), job.call("fill", 2), job.start("write", "f", 2)
    trap.wait()
    (folder.dir / "new").write_bytes(mine)
    (folder.dir / "new").rename(folder.dir / "f")
    trap.go()
    saved = job.finish()
    job.leave()
survives = is_anywhere(mine, folder.dir)
verdict(survives, f"the save gave {name(saved.status)}, and the person's file {'is still there' if survives else 'is nowhere'}")
