#!/usr/bin/python3
"""Rows 149 and 158: a command that fails says why, and a server closes its own data folder to other users.

A slip in `dir` points a new server at a folder that people share. It closes that to them, and overwrites a file whose name it uses.
It must refuse, and change nothing. A fresh file system will do, and so will its own folder with a note that somebody has left there.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, verdict

FILES = {"thesis.tex": b"years of work", "probe": b"readings"}

with Cluster(servers=3, aggregators=0, SHEAF_INTERFACE="lo") as cluster:
    server = cluster.role("server")[2]
    folder = cluster.dir / server["dir"]
    cluster.destroy(server)
    folder.mkdir()
    folder.chmod(0o755)
    for name, text in FILES.items():
        (folder / name).write_bytes(text)
    started = cluster.sheaf("up", cluster.dir)
    if not started.returncode or "thesis.tex" not in started.stderr:
        verdict(False, f"the folder is not refused by name: {started.stderr.strip()[-200:]}")
    if {file.name: file.read_bytes() for file in folder.iterdir()} != FILES or folder.stat().st_mode & 0o777 != 0o755:
        verdict(False, "the folder is refused, but has been changed")

    for name in FILES:
        (folder / name).unlink()
    (folder / "lost+found").mkdir()
    fresh = cluster.sheaf("up", cluster.dir)
    cluster.sheaf("down", cluster.dir)
    (folder / "README").write_text("This disk is in the second bay.")
    own = cluster.sheaf("up", cluster.dir)
verdict(not fresh.returncode and not own.returncode, f"on a fresh file system: {fresh.stderr!r}, in its own folder: {own.stderr!r}")
