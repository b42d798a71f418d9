#!/usr/bin/python3
"""docs/folder.md: "A file that has no checkpoint in your folder is read from the other".

A run's folder has a link to the flat file in SHEAF_FROM, or a copy of it, for other tools to read. It has just the bytes that the
restart would get, but that is refused. With CONTROL=1 the link or copy has another name.
"""
import os

from trap import OK, Folder, MiB, name, restart, run, saves, verdict, whole

parent, load, found = Folder(SHEAF_FORMAT="flat"), whole(MiB), {}
saves(parent, load, "f", 1)
for how in "ln -s", "ln", "cp":
    child = Folder(SHEAF_FROM=str(parent.dir))
    run(*how.split(), parent.dir / "f", child.dir / ("g" if os.environ.get("CONTROL") else "f"))
    found[how] = name(restart(child, load, "f").status)
verdict(set(found.values()) == {name(OK)}, f"beside the very file that is in SHEAF_FROM, the restarts get {found}")
