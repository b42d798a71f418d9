#!/usr/bin/python3
"""Promise 79. A job dies between its commit and the replacement of a flat file, whose owner then closes it to others.
A colleague's restart finishes the commit, and cannot change the mode of the owner's image. The file must stay closed."""
import os
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from common import OWNER, as_user, directory
from trap import OK, Folder, Hung, Job, MiB, Trap, kept, require, restart, run, saves, verdict, whole

os.umask(0o002)
owner = as_user(OWNER)
colleague = ["setpriv", f"--reuid={OWNER + 2}", f"--regid={OWNER}", "--clear-groups"]
folder = Folder(directory("team", OWNER, 0o2775), SHEAF_FORMAT="flat")
saves(folder, whole(MiB), "sea", 1, wrap=lambda rank: owner)
trap = Trap(folder).on("rename * -> sea.sheaf/2", "killafter")
run("chown", "-R", OWNER, trap.dir)
with Job(folder, 1, 1, wrap=lambda rank: owner + trap.only(rank)(rank)) as job, suppress(Hung):
    job.save(whole(MiB, 1), "sea", 2)
require(trap.hits() and kept(folder, "sea") == [1, 2], "the job did not die just after its commit")
(folder.dir / "sea").chmod(0o660)
require(restart(folder, whole(MiB), "sea", wrap=lambda rank: colleague).status == OK, "the restart failed")
mode = (folder.dir / "sea").stat().st_mode & 0o777
verdict(mode == 0o440, f"the file had mode 660, and now has {mode:o}")
