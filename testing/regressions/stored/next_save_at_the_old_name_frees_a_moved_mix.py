#!/usr/bin/python3
"""CONTRACT: only a good end, the writing job's rename, `accept` or going back ends doubt, and meanwhile the last undoubted version is
kept. A job dies within a save of several opens under SHEAF_PATHS. The script rotates, `mv rst rst.prev`, and rst.prev is refused,
rightly. The next job dies after its first close of rst. Now rst.prev must still be refused, and the only whole save must be kept. The
control saves elsewhere. The refusal must also outlast later jobs' good ends, and its command must end it."""
import os
import re

from acts import Run, fields
from steps import require, verdict

run = Run("ordinary")
run.job(*fields("rst", "a"))
run.job(*fields("rst", "b", 1), "kill")
run.sh("mv rst rst.prev")
require(run.job("read:rst.prev") == "read=refused", "the moved file is not in doubt")
run.job(*fields("rst.other" if os.environ.get("CONTROL") else "rst", "c", 1), "kill")
found = run.job("read:rst.prev")
is_kept = any(file.is_file() and file.read_bytes() == b"a" * 6 * 4096 for file in run.dir.rglob("*"))
if found != "read=refused" or not is_kept:
    verdict(False, f"rst.prev: {found}; the last whole save is {'kept' if is_kept else 'deleted'}")
run.sh("rm -f rst")
for letter in "de":
    run.job(*fields("rst", letter))
later = run.job("read:rst", "read:rst.prev")
accept = re.search(r"To keep the file as it is, run `([^`]+)`", run.said)
accepted = accept and (run.sh(accept[1]), run.job("read:rst.prev"))[1]
verdict((later, accepted) == ("read=eee read=refused", "read=baa"), f"after two good ends: {later}; once it is accepted: {accepted}")
