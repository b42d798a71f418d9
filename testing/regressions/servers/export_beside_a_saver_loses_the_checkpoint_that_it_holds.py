#!/usr/bin/python3
"""Row 92: a checkpoint that `export` has been able to hold does not expire.

On servers an export holds its checkpoint. It is delayed at its first write, under that hold, while a job saves twice.
It then fails, since each batch and the last check ask for the number again. With CONTROL=1 the job saves once.
"""
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import RELEASE, Cluster, Folder, MiB, Trap, image, saves, verdict, whole

# More than one batch.
SIZE = 130 * MiB
place = Folder()
out = place.dir / "out"
with Cluster(servers=4, aggregators=1) as cluster:
    saves(cluster, whole(SIZE), "ocean", 1)
    trap = Trap(place).on("write *", "hold")
    export = subprocess.Popen([RELEASE / "sheaf", "export", "ocean", out, "--checkpoint", "1"], stderr=subprocess.PIPE, text=True,
                              env=os.environ | cluster.env | trap.env | {"SHEAF_LOG": "off"})
    try:
        trap.wait(120)
        saves(cluster, whole(MiB), "ocean", *([2] if os.environ.get("CONTROL") else [2, 3]))
        trap.go()
        said = export.communicate(timeout=120)[1].strip()
    finally:
        export.kill()
verdict(export.returncode == 0 and out.read_bytes() == image(SIZE, 1), f"the export exits with {export.returncode}: {said}")
