#!/usr/bin/python3
"""CONTRACT: only a good end, the writing job's rename, `accept` or going back ends doubt, and meanwhile the last undoubted version is
kept. A job dies within a save of several opens under SHEAF_PATHS. The script rotates, `mv rst rst.prev`, and rst.prev is refused,
rightly. The next job dies after its first close of rst. Now rst.prev must still be refused, and the only whole save must be kept. The
control saves elsewhere."""
import os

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
verdict(found == "read=refused" and is_kept, f"rst.prev: {found}; the last whole save is {'kept' if is_kept else 'deleted'}")
