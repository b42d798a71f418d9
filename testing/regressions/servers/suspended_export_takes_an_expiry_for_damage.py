#!/usr/bin/python3
"""Rows 13 and 149: a command that fails says why, and `CORRUPT` has its cause.

An export of the newest checkpoint is suspended, as by Ctrl-Z, until its hold has lapsed and a job has made the checkpoint expire. It should
start again with the newest, or say that its own has been reclaimed. It says that a stripe can be neither read nor rebuilt, on servers
that are whole, or else only that some attempt was given up. With CONTROL=1 it is resumed before its hold lapses.
"""
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import RELEASE, Cluster, Folder, MiB, Trap, eventually, found_in, image, require, saves, verdict, whole

# More than one batch.
SIZE = 130 * MiB
place = Folder()
out = place.dir / "out"
with Cluster(servers=4, aggregators=1) as cluster:
    saves(cluster, whole(SIZE), "ocean", 1)
    objects = found_in(cluster.dir, "data/server-*/*.sealed")
    trap = Trap(place).on("write *", "hold")
    export = subprocess.Popen([RELEASE / "sheaf", "export", "ocean", out], stderr=subprocess.PIPE, text=True,
                              env=os.environ | cluster.env | trap.env | {"SHEAF_LOG": "off"})
    try:
        trap.wait(120)
        export.send_signal(signal.SIGSTOP)
        saves(cluster, whole(MiB), "ocean", 2, 3)
        if not os.environ.get("CONTROL"):
            require(eventually(lambda: not any(file.exists() for file in objects), 120), "the checkpoint is not reclaimed")
        trap.go()
        export.send_signal(signal.SIGCONT)
        said = export.communicate(timeout=120)[1].strip()
    finally:
        export.kill()
    require(cluster.sheaf("verify", "ocean").returncode == 0, "the file is damaged")
is_copied = export.returncode == 0 and out.read_bytes() in (image(SIZE, 1), image(MiB, 3))
verdict(is_copied or "reclaimed" in said, f"the export exits with {export.returncode}: {said}")
