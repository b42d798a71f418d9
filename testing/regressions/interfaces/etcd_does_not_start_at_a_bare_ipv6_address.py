#!/usr/bin/python3
"""Rows 158 and 159: `sheaf init` writes a cluster file with which the roles start.

It takes IPv6 addresses as `hostname -i` prints them, and writes `::1:7400`. Servers understand that, but etcd gets it in a URL and ends
with its usage text. With CONTROL=1 the addresses are typed in brackets.
"""

import os
import subprocess
import sys
from pathlib import Path

if os.geteuid() == 0 and "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, descendants, eventually, kill_and_wait, require, require_root, run, verdict

require_root("make a network namespace")
run("ip", "link", "set", "lo", "up")
sheaf, site, host = RELEASE / "sheaf", SCRATCH / "site", "[::1]" if os.environ.get("CONTROL") else "::1"
made = attempt(sheaf, "init", site, "--data", "data", "--catalog", ",".join([host] * 3), "--servers", "127.0.0.1,127.0.0.2")
if made.returncode:
    verdict(host in made.stderr, f"the address is refused: {made.stderr.strip()}")


def has_one_ended():
    return any(member.poll() is not None for member in members)


with open(SCRATCH / "members.log", "ab") as log:
    members = [subprocess.Popen([sheaf, "catalog", "--format", "--id", it, "--cluster", site], stdout=log, stderr=log) for it in "012"]
try:
    is_settled = eventually(lambda: has_one_ended() or attempt(sheaf, "status", "--cluster", site).stdout.count("  up  ") == 3, 90)
    has_ended = has_one_ended()
finally:
    kill_and_wait(*(pid for member in members if member.poll() is None for pid in descendants(member.pid)))
require(is_settled, "the members neither start nor end")
verdict(not has_ended, f"the catalog {'ends as it starts' if has_ended else 'starts'} with the file that `sheaf init` has written")
