#!/usr/bin/python3
"""Promise 8. All servers' folders are put back from a backup beside the newer catalog. Two of the four start, follow that catalog, and wait
for witnesses. Then all are started anew. The backup must be set aside, not deleted. In the control the two have not run before."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def save(cluster, seed):
    (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")


def follow_and_end(cluster, number, folder):
    copy = lambda: [file.read_bytes() for file in sorted(folder.glob("catalog.[01]"))]
    former = copy()
    command = [RELEASE / "sheaf", "server", "--id", str(number), "--cluster", cluster.dir / "cluster.toml"]
    server = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        require(eventually(lambda: copy() != former, 60), "a server does not follow the catalog")
    finally:
        server.terminate(), server.wait(60)


def restore(early):
    """How many of the backup's objects are deleted, if `early` servers have run once before the others."""
    with Cluster(servers=4, aggregators=0) as cluster:
        folders, backup = sorted(found_in(cluster.dir, "data/server-*")), SCRATCH / new_name()
        backup.mkdir()
        save(cluster, 1)
        cluster.sheaf("down", cluster.dir)
        run("cp", "-a", *folders, backup)
        cluster.up()
        save(cluster, 2), save(cluster, 3)
        kill_and_wait(*[server["pid"] for server in cluster.role("server")])
        for folder in folders:
            shutil.rmtree(folder)
            (backup / folder.name).rename(folder)
        objects = [file for folder in folders for file in folder.glob("*.sealed")]
        require(objects, "the backup has no objects")
        for number, folder in enumerate(folders[:early]):
            follow_and_end(cluster, number, folder)
        cluster.up()
        require(eventually(lambda: not any(file.exists() for file in objects), 180), "nothing is reclaimed")
        return sum(not file.with_name(f"aside.{file.name}").exists() for file in objects), len(objects)


require(restore(0)[0] == 0, "the control failed")
deleted, total = restore(2)
verdict(deleted == 0, f"{deleted} of the backup's {total} objects are deleted")
