#!/usr/bin/python3
"""Promise 79. In a sticky folder a stranger is the first to make .sheaf, so he could swap a job's drafts and outcomes. The job must be
refused."""
from common import OWNER, STRANGER, as_user, directory
from kit import DENIED, NAMES, Folder, Job, run, verdict

folder = Folder(directory("shared", 0, 0o1777))
run(*as_user(STRANGER), "mkdir", "--mode=777", folder.dir / ".sheaf")
with Job(folder, wrap=lambda rank: as_user(OWNER)) as job:
    status = job.joined.status
verdict(status == DENIED, f"the join gave {NAMES[status]}")
