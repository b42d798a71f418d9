#!/usr/bin/python3
"""Promise 81. A checkpoint is repaired after a backup, which is then put back on all servers beside the newer catalog. The catalog still
names that checkpoint, but only what is set aside can give it back. So `sheaf purge` must name its file.
In the control one folder is put back, which parity covers, and it must name none."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Cluster, MiB, eventually, found_in, image, require, run, verdict
from operating import having_set_aside

BACKUP = SCRATCH / "backup"


def objects(folder):
    return {file.name for file in found_in(folder, "*/*.sealed")}


def restore(*numbers):
    """Whether the file can then be read, and whether `sheaf purge` names it."""
    cluster.sheaf("down", cluster.dir)
    for number in numbers:
        shutil.rmtree(data / f"server-{number}")
        run("cp", "-a", BACKUP / f"server-{number}", data)
    cluster.up()
    require(eventually(lambda: having_set_aside(cluster) >= set(numbers), 60), "the backup is not set aside")
    is_read = cluster.sheaf("export", "ocean", SCRATCH / "out").returncode == 0
    return is_read, "ocean" in run(RELEASE / "sheaf", "purge", **cluster.env)


with Cluster(servers=4, aggregators=0) as cluster:
    data = cluster.dir / "data"
    (SCRATCH / "in").write_bytes(image(8 * MiB, 1))
    run(RELEASE / "sheaf", "import", SCRATCH / "in", "ocean", **cluster.env)
    cluster.sheaf("down", cluster.dir)
    run("cp", "-a", data, BACKUP)
    cluster.up()
    cluster.destroy(cluster.role("server")[1])
    cluster.up()
    require(eventually(lambda: objects(data) - objects(BACKUP) and cluster.status()["degraded_bytes"] == 0, 120), "nothing is repaired")
    control = restore(1)
    found = restore(0, 1, 2, 3)
require(control[0] and not found[0], "the restores have not done what they should")
verdict(found[1] and not control[1], f"the purge names the file if it cannot be read: {found[1]}, and if it can: {control[1]}")
