#!/usr/bin/python3
"""CONTRACT: while a file is in doubt, keep and name the last version that was not. The doubt and the mark outlive jobs and deletes. A model
begins each save with MPI_File_delete. One job dies within a save, and so does the next, which has started from elsewhere. The version that
the refusal then calls certain must be a whole save. In "kills" a save takes three opens. In "errors" it takes one, of HDF5, which an
exception closes before the job exits with 1. The control leaves the last job out."""
import os
import re

from acts import Run, fields
from steps import require, verdict

wrong = []
for route in "ordinary", "flat", "segments":
    for story, whole, broken, read in (
        ("kills", fields("rst", "a"), lambda letter: ["delete:rst", *fields("rst", letter, 1), "kill"], "read"),
        ("errors", ["h5save:rst:a"], lambda letter: ["delete:rst", f"h5half:rst:{letter}", "exit:1"], "h5read"),
    ):
        run = Run(route)
        run.job(*whole)
        for letter in "b" if os.environ.get("CONTROL") else "bc":
            run.job(*broken(letter))
        require(run.job(f"{read}:rst") == f"{read}=refused", f"{route}, {story}: the restart is not refused")
        back = re.search(r"is certain.*?(?:`(sheaf rm \S+ --after \d+)`|, run: (.*))", run.said)
        if not any(file.is_file() and b"a" * 4096 in file.read_bytes() for file in run.dir.rglob("*")):
            wrong.append(f"{route}, {story}: the only whole save is deleted")
        if back and (found := (run.sh(back[1] or back[2]), run.job(f"{read}:rst"))[1]) != f"{read}=aaa":
            wrong.append(f"{route}, {story}: the certain version gives {found}")
verdict(not wrong, "; ".join(wrong) or "the whole save is kept and named")
