#!/usr/bin/python3
"""CONTRACT, "one judge": it judges the inode that was opened, and never the name, for a rank's plain open too. A job dies within a save of
several opens under SHEAF_PATHS. The script moves or links the restart to where the next job reads it, with fopen, as Fortran, serial
netCDF and Python do. MPI_File_open is refused there, and so must that be. In the control the file keeps its name."""
import os

from acts import Run, fields
from steps import verdict

wrong = []
for command, path in ("mv rst rst.in", "rst.in"), ("mkdir INPUT && mv rst INPUT", "INPUT/rst"), ("mkdir IN && ln rst IN", "IN/rst"):
    command, path = ("true", "rst") if os.environ.get("CONTROL") else (command, path)
    run = Run("ordinary")
    run.job(*fields("rst", "a"))
    run.job(*fields("rst", "b", 1), "kill")
    run.sh(command)
    if (found := run.job(f"read:{path}", f"plain:{path}")) != "read=refused plain=refused":
        wrong.append(f"after `{command}`: {found}")
verdict(not wrong, "; ".join(wrong) or "every read is refused")
