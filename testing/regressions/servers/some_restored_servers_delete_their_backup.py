#!/usr/bin/python3
"""Promise 8. The disks of two of three servers are lost, and their folders are put back from a backup beside the newer catalog. Parity
does not cover that, and those two folders are enough to read the backup. It must be set aside, not deleted."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

with Cluster(servers=3, aggregators=0) as cluster:
    folders, backup = sorted(found_in(cluster.dir, "data/server-*"))[:2], SCRATCH / new_name()
    backup.mkdir()
    for seed in range(3):
        (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
        require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")
        if seed == 0:
            cluster.sheaf("down", cluster.dir)
            run("cp", "-a", *folders, backup)
            cluster.up()
    cluster.sheaf("down", cluster.dir)
    for folder in folders:
        shutil.rmtree(folder)
        (backup / folder.name).rename(folder)
    objects = [file for folder in folders for file in folder.glob("*.sealed")]
    require(objects, "the backup has no objects")
    cluster.up()
    require(eventually(lambda: not any(file.exists() for file in objects), 180), "nothing is reclaimed")
    deleted = sum(not file.with_name(f"aside.{file.name}").exists() for file in objects)
verdict(deleted == 0, f"{deleted} of the backup's {len(objects)} objects are deleted")
