#!/usr/bin/python3
"""Promise 2: every surviving rank gets the same status from a join. One rank has a SHEAF_FORMAT or SHEAF_KEEP that means nothing. It knows
its store, its job and its rank. In the control the setting is SHEAF_DOMAINS. SHEAF_LATENESS is 10 s here, for 600 s."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def statuses(setting):
    with Job(Folder(), ranks=2, nodes=2, wrap=lambda rank: ["env", setting] if rank else [], SHEAF_LATENESS="10") as job:
        return [NAMES[answer["status"]] for _, answer in sorted(job.answers.items())]


require(statuses("SHEAF_DOMAINS=any") == ["INVALID"] * 2, "the control went wrong")
found = {setting: statuses(setting) for setting in ["SHEAF_FORMAT=plain", "SHEAF_KEEP=all"]}
verdict(all(len(set(got)) == 1 for got in found.values()), f"the ranks got {found}")
