#!/usr/bin/python3
"""Promise 9: apart from the checkpoints, all that Sheaf keeps is in DIR/.sheaf/. A colleague saves `run/f`, where `run` is
another user's directory, which he may write through a group that is not his first."""
from common import *
from kit import *

require_root("play other users")
os.umask(0o002)
folder, shared = Folder(directory("scratch", 0, 0o1777)), directory("scratch/run", OWNER, 0o770)
with Job(folder, wrap=lambda rank: ["setpriv", "--reuid=47003", "--regid=47003", f"--groups={OWNER}"]) as job:
    require(job.save(small_load(), "run/f", 1).status == OK, "the save failed")
    job.leave()
found = sorted(os.listdir(folder.dir)) + os.listdir(shared)
verdict(found == [".sheaf", "run", "f.sheaf"], f"the folder and `run` hold {found}")
