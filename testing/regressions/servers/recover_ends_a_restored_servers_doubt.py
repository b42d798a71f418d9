#!/usr/bin/python3
"""Promise 8. ALL servers' folders are put back from a backup beside the newer catalog, and one server starts and follows that catalog. The
operator stops it, moves the catalog away as the guide says, starts the cluster and runs `sheaf recover`. The backup must be
readable or set aside, not deleted. Arguments: how many servers have run before (the control is 0), and how many are not put back."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from operating import NEWEST, recover

EARLY, LEFT_OUT = map(int, sys.argv[1:] or (1, 0))


def save(seed):
    (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")


def follow_and_end(number, folder):
    copy = lambda: [file.read_bytes() for file in sorted(folder.glob("catalog.[01]"))]
    former = copy()
    command = [RELEASE / "sheaf", "server", "--id", str(number), "--cluster", cluster.dir / "cluster.toml"]
    server = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        require(eventually(lambda: copy() != former, 60), "a server does not follow the catalog")
    finally:
        server.terminate(), server.wait(60)


def reads_the_backup():
    return cluster.sheaf("export", "f", SCRATCH / "out").returncode == 0 and (SCRATCH / "out").read_bytes() == image(8 * MiB, 1)


with Cluster(servers=4, aggregators=0) as cluster:
    folders, backup = sorted(found_in(cluster.dir, "data/server-*"))[:4 - LEFT_OUT], SCRATCH / new_name()
    backup.mkdir()
    save(1)
    cluster.sheaf("down", cluster.dir)
    run("cp", "-a", *folders, backup)
    cluster.up()
    save(2), save(3)
    # A server that lacks the last change would not be the source. Either way the backup must be kept.
    time.sleep(3 * LEFT_OUT)
    kill_and_wait(*[server["pid"] for server in cluster.role("server")])
    for folder in folders:
        shutil.rmtree(folder)
        (backup / folder.name).rename(folder)
    objects = [file for folder in folders for file in folder.glob("*.sealed")]
    require(objects, "the backup has no objects")
    for number, folder in enumerate(folders[:EARLY]):
        follow_and_end(number, folder)
    cluster.sheaf("down", cluster.dir)
    for member in cluster.role("catalog"):
        shutil.rmtree(cluster.dir / member["dir"])
    cluster.sheaf("up", cluster.dir)
    recover(cluster, NEWEST)
    if not reads_the_backup():
        require(eventually(lambda: not any(file.exists() for file in objects), 180), "nothing is reclaimed")
    deleted = sum(not file.exists() and not file.with_name(f"aside.{file.name}").exists() for file in objects)
verdict(deleted == 0, f"{deleted} of the backup's {len(objects)} objects are deleted")
