#!/usr/bin/python3
"""Rows 33 and 46. A flat folder has room for three images, and keeps two. A job is killed as it saves the third. The next job's save must
free that room first. After a write that finds none, one process copies the whole image."""
import json

from trap import OK, Folder, Job, MiB, image, killed_save, mounted, name, require, saves, verdict, whole

SIZE = 16 * MiB
with mounted("-t", "tmpfs", "-o", "size=56m", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat")
    saves(folder, whole(SIZE), "f", 1, 2)
    killed_save(folder, whole(SIZE, 1), "f", 3, "link */image")
    with Job(folder, 2) as job:
        saved = job.save(whole(SIZE), "f", 3)
        job.leave()
    require(saved.status != OK or (folder.dir / "f").read_bytes() == image(SIZE, 3), "the file is not checkpoint 3")
    listed = folder.sheaf("ls", "f", "--json").stdout
revoked = json.loads(listed)["files"][0]["checkpoints"][-1]["report"]["revoked"]
verdict(saved.status == OK and revoked == 0, f"the save gives {name(saved.status)}, after {revoked} failed grants")
