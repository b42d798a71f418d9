#!/usr/bin/python3
"""Promises 127, 37 and 93: a folder works, a copied checkpoint restarts elsewhere, and compression changes neither. Direct I/O must be
aligned to the disk's sectors, and Sheaf takes those for 4 KiB at most. On XFS with sectors of 16 KiB, saves and restarts fail."""
import atexit
import numpy as np
import os
import shutil

from trap import Folder, SCRATCH, attempt, mounted, require, require_root, run, verdict

require_root("mount a disk")
sector = 4096 if os.environ.get("CONTROL") == "1" else 16384
field, disk = SCRATCH / "field", SCRATCH / "disk"
(np.arange(3_000_001) * 1e-3).tofile(field)
elsewhere = Folder(SHEAF_COMPRESS="on")
require(elsewhere.sheaf("import", field, "copied").returncode == 0, "the first import failed")
run("truncate", "-s", "400M", disk)
device = run("losetup", "--find", "--show", "--sector-size", sector, disk).strip()
atexit.register(attempt, "losetup", "--detach", device)
run("mkfs.xfs", "-q", "-s", f"size={sector}", "-b", "size=16384", device)
with mounted(device) as place:
    folder = Folder(place)
    shutil.copytree(elsewhere.dir / "copied.sheaf", place / "copied.sheaf")
    done = {"a save": folder.sheaf("import", field, "f"), "a read of a copy": folder.sheaf("export", "copied", SCRATCH / "out")}
problems = [f"{what}: {it.stderr.strip()[-120:]}" for what, it in done.items() if it.returncode]
verdict(not problems and (SCRATCH / "out").read_bytes() == field.read_bytes(), "; ".join(problems) or "both work")
