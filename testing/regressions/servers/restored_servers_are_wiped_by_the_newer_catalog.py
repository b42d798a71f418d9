#!/usr/bin/python3
"""Promise 8. The servers' folders are copied while the cluster is down. Later their disks are lost, and the folders are put back beside the
newer catalog. The servers start together, or one by one while the catalog runs. They must set the backup's checkpoint aside, so that it
can be brought back as docs/deploy.md says. One folder alone is too little to read, but must be set aside too."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 8 * MiB
BRING_BACK = "rm catalog.? aside.*.keep && mv aside.*.catalog catalog.0 && for file in aside.*.sealed; do mv $file ${file#aside.}; done"


def save(cluster, seed):
    (SCRATCH / "in").write_bytes(image(SIZE, seed))
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")


def back_up_and_go_on(cluster, folders):
    backup = SCRATCH / new_name()
    backup.mkdir()
    save(cluster, 1)
    cluster.sheaf("down", cluster.dir)
    run("cp", "-a", *folders, backup)
    cluster.up()
    save(cluster, 2), save(cluster, 3)
    return backup


def start_one_by_one(cluster, folders):
    """Each server has stored the newer catalog before the next starts."""
    servers = []
    for number, folder in enumerate(folders):
        copy = lambda: [file.read_bytes() for file in sorted(folder.glob("catalog.[01]"))]
        former = copy()
        command = [RELEASE / "sheaf", "server", "--id", str(number), "--cluster", cluster.dir / "cluster.toml"]
        servers.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        eventually(lambda: copy() != former, 60)
    return servers


def restore(count, is_one_by_one=False):
    """What becomes of the backup, if the folders of `count` servers are put back."""
    with Cluster(servers=4, aggregators=0) as cluster:
        folders = sorted(found_in(cluster.dir, "data/server-*"))[:count]
        backup = back_up_and_go_on(cluster, folders)
        if is_one_by_one:
            kill_and_wait(*[server["pid"] for server in cluster.role("server")])
        else:
            cluster.sheaf("down", cluster.dir)
        for folder in folders:
            shutil.rmtree(folder)
            (backup / folder.name).rename(folder)
        objects = [file for folder in folders for file in folder.glob("*.sealed")]
        require(objects, "the backup has no objects")
        by_hand = start_one_by_one(cluster, folders) if is_one_by_one else []
        try:
            if not is_one_by_one:
                cluster.up()
            require(eventually(lambda: not any(file.exists() for file in objects), 180), "nothing is reclaimed")
        finally:
            for server in by_hand:
                server.kill(), server.wait()
        cluster.sheaf("down", cluster.dir)
        if not found_in(cluster.dir, "data/*/aside.*"):
            return "deleted"
        if not all(file.with_name(f"aside.{file.name}").exists() for file in objects):
            return "partly deleted"
        if count == 1:
            return "set aside"
        for folder in found_in(cluster.dir, "data/*"):
            if folder not in folders:
                shutil.rmtree(folder)
            elif attempt("sh", "-c", f"cd {folder} && {BRING_BACK}").returncode != 0:
                return f"not set aside in {folder.name}"
        cluster.up()
        cluster.sheaf("recover")
        out = SCRATCH / new_name()
        is_read = cluster.sheaf("export", "f", out).returncode == 0 and out.read_bytes() == image(SIZE, 1)
        return "read" if is_read else "unreadable"


alone = restore(1)
found = {"all": restore(4), "three": restore(3), "all, one by one": restore(4, is_one_by_one=True)}
verdict(alone == "set aside" and set(found.values()) == {"read"}, f"the backup of one server is {alone}, and that of {found}")
