#!/usr/bin/python3
"""Promise 33. One of four servers is away for a save, and another then dies. The first returns to a disk on which no file can be made,
as on a full XFS. Reads must work, and `sheaf rm` must free its space. In the control the disk has room."""
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / name) for name in ("outages", "folder")]
from by_hand import *
from trap import mounted

SIZE = 8 * MiB


def save(cluster, seed):
    (SCRATCH / "in").write_bytes(image(SIZE, seed))
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")


def fill(disk):
    with suppress(OSError):
        while True:
            (disk / new_name()).touch()


def trial(is_full):
    with mounted("-t", "tmpfs", "-o", "size=200m,nr_inodes=200", "tmpfs") as disk, ClusterByHand(servers=4, aggregators=0) as cluster:
        file, folder, out = cluster.dir / "cluster.toml", disk / "server-0", SCRATCH / new_name()
        save(cluster, 1)
        cluster.kill("server", 0)
        shutil.move(cluster.dir / "data/server-0", folder)
        (cluster.dir / "data/server-0").symlink_to(folder)
        save(cluster, 2)
        require(found_in(folder, "*.sealed"), "the server has no objects")
        cluster.kill("server", 3)
        if is_full:
            fill(disk)
        cluster.start("server", 0)
        if not eventually(lambda: cluster.sheaf("export", "f", out).returncode == 0, 20):
            return "reads are refused"
        require(out.read_bytes() == image(SIZE, 2), "the export differs")
        if not eventually(lambda: cluster.sheaf("rm", "f").returncode == 0, 20):
            return "rm is refused"
        return "all works" if eventually(lambda: not found_in(folder, "*.sealed"), 90) else "nothing is freed"


control = trial(is_full=False)
require(control == "all works", f"in the control {control}")
found = trial(is_full=True)
verdict(found == control, f"on a full disk {found}")
