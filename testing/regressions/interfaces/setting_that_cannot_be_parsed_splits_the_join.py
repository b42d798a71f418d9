#!/usr/bin/python3
"""Promise 2: every surviving rank gets the same status from a join. One rank has a SHEAF_DOMAINS that means nothing, and can still reach
the folder. SHEAF_LATENESS is 10 s here, for 600 s."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

with Job(Folder(), ranks=2, nodes=2, wrap=lambda rank: ["env", "SHEAF_DOMAINS=any"] if rank else [], SHEAF_LATENESS="10") as job:
    statuses = [NAMES[answer["status"]] for _, answer in sorted(job.answers.items())]
verdict(len(set(statuses)) == 1, f"the ranks got {statuses}")
