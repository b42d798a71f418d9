#!/usr/bin/python3
"""Promise 8. A server is added after a backup. The operator restores that backup as the guide says: he stops the cluster, puts back
the folders of all servers that it has, moves the catalog away and runs `sheaf recover`. The backup must then be readable,
at the latest once he has answered a refusal as it says.
Arguments: how many servers there are at first, how many are added (the control is 0), and how many are not put back."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from operating import BACKUP, recover

SERVERS, ADDED, LEFT_OUT = map(int, sys.argv[1:] or (4, 1, 0))


def save(seed):
    (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")


def edit(change):
    file = cluster.dir / "cluster.toml"
    file.with_suffix(".new").write_text(change(file.read_text()))
    file.with_suffix(".new").rename(file)


def add_servers():
    """They take the ports of the first ones, which are reserved for the cluster, on another host."""
    for number, server in enumerate(cluster.role("server")[:ADDED], SERVERS):
        address = server["address"].replace("127.0.0.1:", "127.0.0.2:")
        edit(lambda text: f'{text}\n[[servers]]\nid = {number}\naddress = "{address}"\ndir = "data/server-{number}"\nretired = true\n')
    cluster.up()
    edit(lambda text: text.replace("retired = true\n", ""))
    has_changed = lambda: any("servers_changed" in read_or_empty(log) for log in found_in(cluster.dir, "log/*"))
    require(not ADDED or eventually(has_changed, 60), "the list of servers does not change")


def reads_the_backup():
    return cluster.sheaf("export", "f", SCRATCH / "out").returncode == 0 and (SCRATCH / "out").read_bytes() == image(8 * MiB, 1)


with Cluster(servers=SERVERS, aggregators=0) as cluster:
    cluster.flags = []
    folders, backup = sorted(found_in(cluster.dir, "data/server-*"))[LEFT_OUT:], SCRATCH / new_name()
    backup.mkdir()
    save(1)
    cluster.sheaf("down", cluster.dir)
    run("cp", "-a", *folders, backup)
    cluster.up()
    add_servers()
    save(2), save(3)
    cluster.sheaf("down", cluster.dir)
    for folder in folders:
        shutil.rmtree(folder)
        (backup / folder.name).rename(folder)
    shutil.rmtree(cluster.dir / "data/catalog-0")
    objects = [file for folder in folders for file in folder.glob("*.sealed")]
    require(objects, "the backup has no objects")
    run(RELEASE / "sheaf", "up", cluster.dir)
    said = recover(cluster, BACKUP)
    is_read = reads_the_backup()
    count_deleted = lambda: sum(not file.exists() and not file.with_name(f"aside.{file.name}").exists() for file in objects)
    if not is_read:
        eventually(lambda: count_deleted() == len(objects), 20)
    verdict(is_read, f"{said} The backup can be read: {is_read}. {count_deleted()} of its {len(objects)} objects are deleted")
