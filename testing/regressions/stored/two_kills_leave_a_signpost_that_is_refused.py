#!/usr/bin/python3
"""A crash leaves the previous checkpoint, and a save in one open never needs a person. In `segments`, one job is killed between its
commit and its new signpost. The next restarts, and is killed within its own commit. The third must restart. The control has only the
first kill."""
import os

from acts import Run
from steps import Launch, fault, require, verdict

run = Run("segments")


def killed_save(letter, renames, **more):
    """Dies at that rename of a signpost into place, unless `more` names another call."""
    settings = fault(run.store, "rename /rst", at=renames, errno=-1) | more
    with Launch(run.store, [run.model, "read:rst", f"save:rst:{letter}"], 2, cwd=run.dir, **run.settings, **settings) as job:
        require(job.ends() and job.process.returncode, f"the job was not killed: {job.err()[-300:]}")


run.job("save:rst:a")
killed_save("b", 1)
if not os.environ.get("CONTROL"):
    # The first sync of the directory follows the signpost that announces the commit.
    killed_save("c", 0, SHIM_MATCH="fsync ")
found = run.job("read:rst")
verdict(found in ("read=bbb", "read=ccc"), f"{found}: {run.said[:250]}")
