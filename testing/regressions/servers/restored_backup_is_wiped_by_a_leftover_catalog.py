#!/usr/bin/python3
"""Promises 1 and 8. A running cluster's data is deleted by accident, and a backup is moved into its place. The catalog must end as the
servers do. If it outlived its folder, the backup's servers would follow it, and give up their checkpoints. In the control it is killed."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 8 * MiB


def restore(lost, catalog="embedded", is_control=False):
    """Whether the backup's checkpoint can be read in the end. `lost` is what was deleted, within the cluster's folder."""
    with Cluster(servers=4, aggregators=0, catalog=catalog) as cluster:
        def save(seed):
            (SCRATCH / "in").write_bytes(image(SIZE, seed))
            require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")

        objects = lambda: found_in(cluster.dir, "data/*/*.sealed")
        backup = SCRATCH / new_name()
        save(1)
        cluster.sheaf("down", cluster.dir)
        run("cp", "-a", cluster.dir / lost, backup)
        cluster.up()
        save(2), save(3)
        members = [int(file.read_text().split()[0]) for file in found_in(cluster.dir, "run/catalog-*.pid")]
        leftover = [pid for member in members for pid in descendants(member)]
        try:
            require(eventually(lambda: attempt("rm", "-rf", cluster.dir / lost).returncode == 0, 10), "it cannot be deleted")
            require(eventually(lambda: all(has_ended(it["pid"]) for it in cluster.role("server")), 60), "the servers go on")
            if is_control:
                kill_and_wait(*leftover)
            eventually(lambda: all(map(has_ended, leftover)), 60)
            backup.rename(cluster.dir / lost)
            if lost == "":
                # This finds nothing to stop.
                cluster.sheaf("down", cluster.dir)
            before = objects()
            cluster.sheaf("up", cluster.dir)
            cluster.sheaf("down", cluster.dir)
        finally:
            kill_and_wait(*[pid for pid in leftover if not has_ended(pid)])
        cluster.up()
        cluster.sheaf("recover")
        out = SCRATCH / new_name()
        is_read = cluster.sheaf("export", "f", out).returncode == 0 and out.read_bytes() == image(SIZE, 1)
        return is_read, f"{sum(file.exists() for file in before)} of {len(before)} objects left"


require(restore("data", is_control=True)[0], "the control failed")
found = {"data/": restore("data"), "the whole folder": restore(""), "data/, with etcd": restore("data", "etcd")}
verdict(all(is_read for is_read, _ in found.values()), f"whether the backup can be read after the loss of {found}")
