#!/usr/bin/python3
"""Rows 1 and 151: `sheaf up` starts a cluster, and what it has saved outlasts a restart. Direct I/O must be aligned to the disk's sectors,
and a server takes those for 4 KiB at most. On XFS with sectors of 16 KiB it ends as it starts. With CONTROL=1 they have 4 KiB."""

import atexit
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, image, require_root, run, verdict

require_root("mount a disk")
SHEAF, SECTOR = RELEASE / "sheaf", 4096 if os.environ.get("CONTROL") else 16384
field, disk, out = SCRATCH / "field", SCRATCH / "disk", SCRATCH / "out"
field.write_bytes(image(3_000_000, 1))
run("truncate", "-s", "400M", disk)
device = run("losetup", "--find", "--show", "--sector-size", SECTOR, disk).strip()
atexit.register(attempt, "losetup", "--detach", device)
run("mkfs.xfs", "-q", "-s", f"size={SECTOR}", "-b", "size=16384", device)
place = SCRATCH / "mount"
place.mkdir()
run("mount", device, place)
cluster = place / "cluster"
up, down = ("up", cluster, "--servers", 3, "--aggregators", 0), ("down", cluster)
try:
    for words in up, ("import", field, "f"), down, up, ("verify", "f"), ("export", "f", out):
        done = attempt(SHEAF, *words, SHEAF_CLUSTER=str(cluster), SHEAF_INTERFACE="lo")
        if done.returncode:
            verdict(False, f"`sheaf {words[0]}` fails: {done.stderr.strip()[-200:]}")
finally:
    attempt(SHEAF, *down)
    attempt("umount", "--lazy", place)
verdict(out.read_bytes() == field.read_bytes(), "the cluster saves, restarts and reads")
