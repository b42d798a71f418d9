#!/usr/bin/python3
"""Rows 10 and 138. A job looks at cur/rst, moves that directory away, and renames next/, which an earlier job has saved, to cur/. It
reads the file, and updates a field. Nothing has been removed, but the close fails with "has gone back", and so does each later one.
With CONTROL=1 the job does not look first."""
import os

from acts import Run
from steps import require, verdict

found = {}
for route in "flat", "segments":
    run = Run(route, mpi="mpich", pattern="*rst*")
    require(not run.job("mkdir:cur", "save:cur/rst:a", "mkdir:next", "save:next/rst:b"), "the first job fails")
    look = [] if os.environ.get("CONTROL") else ["read:cur/rst"]
    said = run.job(*look, "rename:cur:old", "rename:next:cur", "read:cur/rst", "field:cur/rst:c:0", "read:cur/rst")
    found[route] = said.removeprefix("read=aaa ")
verdict(set(found.values()) == {"read=bbb read=cbb"}, f"the job finds {found}")
