#!/usr/bin/python3
"""Row 149: a command that fails says why. `sheaf bench --dir MISSING` gives the system's error for a path that the user has never typed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, verdict

missing = SCRATCH / "missing"
done = attempt(RELEASE / "sheaf", "bench", "--dir", missing, "--bytes", "1MB", "--ranks", 2, "--pattern", "records")
verdict(done.returncode != 0 and f"there is no folder {missing}." in done.stderr, done.stderr.strip())
