#!/usr/bin/python3
"""Rows 37 and 86: a restart that has been put in place by hand is never passed over. The folder, or SHEAF_FROM, has checkpoint 60.
A copy of 70, which has grown or shrunk, lands beside `ocean.sheaf`. The restart must be refused until that is moved away."""

import shutil

from trap import Folder, MiB, name, restart, saves, verdict, whole

old, found = whole(2 * MiB), {}
for size in MiB, 3 * MiB:
    source, folder = Folder(), Folder()
    saves(source, whole(size), "ocean", 70)
    saves(folder, old, "ocean", 60)
    shutil.copytree(source.dir / "ocean.sheaf/70", folder.dir / "70")
    reads = [restart(folder, old, "ocean"), restart(Folder(SHEAF_FROM=str(folder.dir)), old, "ocean")]
    shutil.rmtree(folder.dir / "70")
    found[size // MiB] = [name(read.status) for read in [*reads, restart(folder, old, "ocean")]]
holds = all(statuses == ["INVALID", "INVALID", "OK"] for statuses in found.values())
verdict(holds, f"by the copy's size in MiB, the restarts get {found}")
