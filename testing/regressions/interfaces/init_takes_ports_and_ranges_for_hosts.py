#!/usr/bin/python3
"""Row 158, and the CHANGELOG: a cluster file is refused "if an address is no host and port". `sheaf init` is given hosts with ports, or
Slurm's ranges. It must refuse or understand them. It succeeds, and writes addresses that are none. CONTROL=1 gives plain names."""
import os
import re
import sys
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, new_name, verdict

written = []
for servers in ["s0,s1,s2"] if os.environ.get("CONTROL") else ["s0:7400,s1:7400,s2:7400", "s[0-3,7,9]"]:
    site = SCRATCH / new_name()
    if attempt(RELEASE / "sheaf", "init", site, "--catalog", "c0", "--servers", servers).returncode == 0:
        written += [server["address"] for server in tomllib.loads((site / "cluster.toml").read_text())["servers"]]
wrong = [address for address in written if not re.fullmatch(r"s\d:\d+", address)]
verdict(not wrong, f"`sheaf init` wrote {wrong}" if wrong else "every address is a host and a port")
