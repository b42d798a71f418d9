#!/usr/bin/python3
"""Promise 106 and docs/settings.md: in SHEAF_FILES, `ocean\\ *.rst` is one pattern. That must hold after another pattern too, or ice.rst
is taken from its path. With CONTROL=1 the two patterns change places."""
import os

from steps import KIT, Folder, Launch, compiled, require, verdict

ITEMS = [r"ocean\ *.rst", "*.nc"] if os.environ.get("CONTROL") == "1" else ["*.nc", r"ocean\ *.rst"]
program, wrong = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich"), []
for names in ", ".join(ITEMS), ":".join(ITEMS):
    for name, is_stored in ("ice.rst", False), ("ocean 1.rst", True):
        folder = Folder()
        with Launch(folder, [program, folder.dir / name, "open", "write:2:0:1000", "close"], 1, "mpich", SHEAF_FILES=names) as job:
            require(job.ends() and "close=0" in job.out(), f"the job failed: {job.err()[-300:]}")
        if (folder.dir / f"{name}.sheaf").exists() != is_stored:
            wrong.append(f"with {names!r}, {name} is {'not ' if is_stored else ''}stored")
verdict(not wrong, "; ".join(wrong) or "only the file that matches is stored")
