#!/usr/bin/python3
"""Row 72: on servers an export holds its checkpoint from start to end, so a job that saves meanwhile does not fail it.

The export has its hold, and is delayed before it lists or reads any data, while another saves twice. It then fails, since it
lists the checkpoint's extents by number. Beside a job that saves all the time and keeps one, that fails nearly every export. With
CONTROL=1 the job saves once.
"""
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import RELEASE, Cluster, Folder, MiB, Trap, found_in, image, require, saves, verdict, whole

place = Folder()
out = place.dir / "out"
with Cluster(servers=4, aggregators=1) as cluster:
    saves(cluster, whole(MiB), "ocean", 1)
    # It gives its draft a length before it asks for anything.
    trap = Trap(place).on("truncate *", "hold")
    export = subprocess.Popen([RELEASE / "sheaf", "export", "ocean", out, "--checkpoint", "1"], stderr=subprocess.PIPE, text=True,
                              env=os.environ | cluster.env | trap.env | {"SHEAF_LOG": "off"})
    try:
        trap.wait(120)
        require(found_in(place.dir, ".sheaf-export-*"), "the export has not begun")
        saves(cluster, whole(MiB), "ocean", *([2] if os.environ.get("CONTROL") else [2, 3]))
        trap.go()
        said = export.communicate(timeout=120)[1].strip()
    finally:
        export.kill()
verdict(export.returncode == 0 and out.read_bytes() == image(MiB, 1), f"the export exits with {export.returncode}: {said}")
