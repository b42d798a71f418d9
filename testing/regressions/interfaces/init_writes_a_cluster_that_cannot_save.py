#!/usr/bin/python3
"""Rows 149 and 158: `sheaf init` writes a file that works, or says why not. It compares the parity with the number of servers, and not of
hosts. With no more hosts than parity stripes, no group can be placed, and every save is refused."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, new_name, verdict

problems = []
for servers, parity, can_save in ("a,a,b,b", 2, False), ("a,a,a", 1, False), ("a,a,b,b", 1, True), ("a,b,c", 2, True):
    site = SCRATCH / new_name()
    made = attempt(RELEASE / "sheaf", "init", site, "--catalog", "c", "--servers", servers, "--parity", parity)
    is_refused = made.returncode != 0 and "failure domains" in made.stderr and not site.exists()
    if not (made.returncode == 0 if can_save else is_refused):
        problems.append(f"{servers} with parity {parity}: {made.stderr.strip() or 'it is written'}")
verdict(not problems, "; ".join(problems) or "only clusters that can save are written")
