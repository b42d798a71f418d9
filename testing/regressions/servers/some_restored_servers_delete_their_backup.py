#!/usr/bin/python3
"""Promise 8. The disks of two of three servers are lost, and their folders are put back from a backup beside the newer catalog. Parity
does not cover that, and those two folders are enough to read the backup. It must be set aside, not deleted, whether they start together or
one by one. If one folder is put back and the other server was only away, the copies of the catalog are the same, so both
must set their objects aside too."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 8 * MiB
BRING_BACK = "rm catalog.? aside.*.keep && mv $(ls -v aside.*.catalog | head -1) catalog.0 && for file in aside.*.sealed; do mv $file ${file#aside.}; done"


def save(cluster, seed):
    (SCRATCH / "in").write_bytes(image(SIZE, seed))
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")


def start_and_end(cluster, folder):
    """The first server stores the newer catalog while the second is still down."""
    copy = lambda: [file.read_bytes() for file in sorted(folder.glob("catalog.[01]"))]
    former = copy()
    command = [RELEASE / "sheaf", "server", "--id", "0", "--cluster", cluster.dir / "cluster.toml"]
    server = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        require(eventually(lambda: copy() != former, 60), "a server does not follow the catalog")
    finally:
        server.kill(), server.wait()


def is_brought_back(cluster, folders):
    cluster.sheaf("down", cluster.dir)
    for folder in found_in(cluster.dir, "data/*"):
        if folder in folders:
            run("sh", "-c", f"cd {folder} && {BRING_BACK}")
        else:
            shutil.rmtree(folder)
    cluster.sheaf("up", cluster.dir)
    require(eventually(lambda: cluster.sheaf("recover").returncode == 0, 60), "the recovery fails")
    out = SCRATCH / new_name()
    return cluster.sheaf("export", "f", out).returncode == 0 and out.read_bytes() == image(SIZE, 0)


def restore(count, is_one_by_one=False):
    """What becomes of the backup, if the folders of `count` of the first two servers are put back."""
    with Cluster(servers=3, aggregators=0) as cluster:
        folders, backup = sorted(found_in(cluster.dir, "data/server-*"))[:2], SCRATCH / new_name()
        backup.mkdir()
        save(cluster, 0)
        cluster.sheaf("down", cluster.dir)
        run("cp", "-a", *folders, backup)
        cluster.up()
        objects = [file for folder in folders for file in folder.glob("*.sealed")]
        require(objects, "the backup has no objects")
        # This shows that the catalog has been verified, which takes all three servers.
        save(cluster, 1)
        pids = [server["pid"] for server in cluster.role("server")]
        kill_and_wait(*pids[count:2])
        save(cluster, 2), save(cluster, 3)
        kill_and_wait(*pids[:count])
        if not is_one_by_one:
            cluster.sheaf("down", cluster.dir)
        for folder in folders[:count]:
            shutil.rmtree(folder)
            (backup / folder.name).rename(folder)
        if is_one_by_one:
            start_and_end(cluster, folders[0])
        cluster.up()
        require(eventually(lambda: not any(file.exists() for file in objects), 180), "nothing is reclaimed")
        if not found_in(cluster.dir, "data/*/aside.*"):
            return "deleted"
        if not all(file.with_name(f"aside.{file.name}").exists() for file in objects):
            return "partly deleted"
        if count == 1:
            return "set aside"
        return "read" if is_brought_back(cluster, folders) else "unreadable"


alone = restore(1)
found = {"together": restore(2), "one by one": restore(2, is_one_by_one=True)}
verdict(alone == "set aside" and set(found.values()) == {"read"}, f"the backup of one server is {alone}, and that of two {found}")
