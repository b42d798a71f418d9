#!/usr/bin/python3
"""Row 149: a command that fails says why. An editor has saved a file of the key with a byte order mark, which nobody can see, and
every command says "no items found". It must name the mark. Carriage returns must do no harm."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, verdict

problems = []
with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster:
    for name in "ca.pem", "cert.pem", "key.pem":
        file = cluster.dir / "secret" / name
        text = file.read_text()
        for encoding in "utf-8-sig", "utf-16":
            file.write_bytes(text.encode(encoding))
            listed = cluster.sheaf("ls")
            if not (listed.returncode and name in listed.stderr and "byte order mark" in listed.stderr):
                problems.append(f"{name} in {encoding}: {listed.stderr.strip()[-60:]}")
        file.write_bytes(text.replace("\n", "\r\n").encode())
        if (listed := cluster.sheaf("ls")).returncode:
            problems.append(f"{name} with carriage returns: {listed.stderr.strip()[-60:]}")
verdict(not problems, "; ".join(problems) or "a mark is named, and carriage returns are passed over")
