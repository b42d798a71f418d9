#!/usr/bin/python3
"""Promise 29: on one machine, `sheaf up` and `sheaf recover` are all that a lost catalog takes. The first `sheaf up` is killed while it
formats the replacement, or finds the disk full there. The next must go on. In the controls it is killed a little earlier or later."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

KILL, FULL = "signal=KILL", "error=ENOSPC"


def recovers(catalog, file, calls, fault):
    """Whether the checkpoint can be read in the end. The `fault` comes at the first of the `calls` on `file`."""
    with Cluster(servers=3, aggregators=0, catalog=catalog) as cluster:
        copy = SCRATCH / new_name()
        copy.write_bytes(image(MiB, 1))
        require(cluster.sheaf("import", copy, "f").returncode == 0, "the import failed")
        copy.unlink()
        cluster.sheaf("down", cluster.dir)
        for folder in found_in(cluster.dir, "data/catalog-*"):
            shutil.rmtree(folder)
        inject = ["strace", "-o", os.devnull, "-P", cluster.dir.resolve() / "data" / file, "-e", f"inject={calls}:{fault}:when=1"]
        require(attempt(*inject, RELEASE / "sheaf", "up", cluster.dir).returncode != 0, "the fault did not come")
        with suppress(subprocess.TimeoutExpired):
            if attempt(RELEASE / "sheaf", "up", cluster.dir, timeout=45).returncode == 0:
                cluster.sheaf("recover")
                return cluster.sheaf("export", "f", copy).returncode == 0 and copy.read_bytes() == image(MiB, 1)
        return False


CASES = {
    "control": ("embedded", "catalog-0/stamp", "%file", KILL),
    "control with etcd": ("etcd", "catalog-2/etcd/founder", "%file", KILL),
    "killed": ("embedded", "catalog-0/catalog.redb", "fdatasync", KILL),
    "full": ("embedded", "catalog-0/catalog.redb", "pwrite64", FULL),
    "killed with etcd": ("etcd", "catalog-1/stamp.draft", "fsync", KILL),
}
with ThreadPoolExecutor(len(CASES)) as pool:
    found = dict(zip(CASES, pool.map(lambda case: recovers(*case), CASES.values())))
require(found.pop("control") and found.pop("control with etcd"), "a control failed")
verdict(all(found.values()), f"whether the cluster is recovered: {found}")
