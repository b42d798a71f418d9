#!/usr/bin/python3
"""CONTRACT, "one judge": it judges the inode that was opened, and never the name. A job dies within a save of several opens, with
SHEAF_FILES and default settings. The script moves or links the flat file to the name under which the model reads its restart.
The next job must be refused, as it is in `segments` and through a symbolic link, which is the control."""
import os

from acts import Run, fields
from steps import verdict

wrong = []
for verb in ["ln -s"] if os.environ.get("CONTROL") else ["mv", "ln"]:
    run = Run("flat")
    run.job(*fields("rst", "a"))
    run.job(*fields("rst", "b", 1), "kill")
    run.sh(f"{verb} rst input")
    if (found := run.job("read:input", "plain:input")) != "read=refused plain=refused":
        wrong.append(f"after `{verb} rst input`: {found}")
verdict(not wrong, "; ".join(wrong) or "every read is refused")
