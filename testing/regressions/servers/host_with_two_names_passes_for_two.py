#!/usr/bin/python3
"""Rows 160 and 75, and docs/deploy.md: "Each host is its own failure domain", however its address is written."""
import random
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, eventually, run, verdict

SECOND, THIRD = random.randrange(64, 255), random.randrange(1, 256)
HOSTS = [f"127.{SECOND}.{THIRD}.{number}" for number in (1, 2, 3)]
# Only the resolver knows that this is the first host.
ALIAS = f"0x7f{SECOND:02x}{THIRD:02x}01"
site = SCRATCH / "site"
run(RELEASE / "sheaf", "init", site, "--catalog", HOSTS[2], "--servers", ",".join(HOSTS), "--data", site / "data")
file = site / "cluster.toml"
file.write_text(file.read_text() + f'\n[[servers]]\nid = 3\naddress = "{ALIAS}:7401"\ndir = "data/server-3"\n')
server = subprocess.Popen([RELEASE / "sheaf", "server", "--id", "3", "--cluster", file], stderr=subprocess.PIPE, text=True)
has_ended = eventually(lambda: server.poll() is not None, 50)
server.kill()
said = server.communicate()[1]
verdict(has_ended and "both on this host" in said, f"the server {'ends' if has_ended else 'runs'}: {said[-200:]}")
