#!/usr/bin/python3
"""Promise 79. A job dies between its commit and the replacement of a flat file's list of arrays, which its owner then closes to others.
A colleague's restart finishes the commit. The list must be the new one, and stay closed."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from common import OWNER, as_user, directory
from trap import HERE, OK, Folder, Trap, attempt, client, kept, layout, require, restart, run, verdict

os.umask(0o002)
colleague = ["setpriv", f"--reuid={OWNER + 2}", f"--regid={OWNER}", "--clear-groups"]
folder = Folder(directory("team", OWNER, 0o2775), SHEAF_FORMAT="flat")
saver = client(HERE / "save_array.c")
alone = folder.env | {"SHEAF_JOB": "model", "SHEAF_RANK": "0", "SHEAF_SIZE": "1"}
run(*as_user(OWNER), saver, "sea", 1, "height", 8, **alone)
trap = Trap(folder).on("rename * -> sea.sheaf/2", "killafter")
run("chown", "-R", OWNER, trap.dir)
attempt(*as_user(OWNER), *trap.only(0)(0), saver, "sea", 2, "salt", 8, **alone)
require(trap.hits() and kept(folder, "sea") == [1, 2], "the job did not die just after its commit")
listed = folder.dir / "sea.sheaf.json"
listed.chmod(0o660)
require(restart(folder, layout([[(0, 8)], []], 64), "sea", wrap=lambda rank: colleague).status == OK, "the restart failed")
mode = listed.stat().st_mode & 0o777
verdict(mode == 0o660 and "salt" in listed.read_text(), f"the list had mode 660, and now has {mode:o} and says {listed.read_text()[:99]!r}")
