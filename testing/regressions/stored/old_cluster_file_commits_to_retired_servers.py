#!/usr/bin/python3
"""An old cluster file never weakens what is stored. Two of six servers are retired and drained. A host that has missed the
new file then saves, or writes and closes. The two servers are stopped just after that."""
from changing import *

SIZE = 48 * MiB
(SCRATCH / "in").write_bytes(b"o" * SIZE)


def save(cluster, old):
    require(cluster.sheaf("import", SCRATCH / "in", "f", SHEAF_CLUSTER=old).returncode == 0, "the import failed")


def close(cluster, old):
    steps = ["open a world new sheaf:f", f"write a 0+ {SIZE // 2} o", "close a"]
    with Steps(cluster, steps, SHEAF_CLUSTER=old) as job:
        require(not job.finish().failures(), f"the job failed: {job.err()[-300:]}")


def survives(commit):
    with ClusterByHand(6, 0) as cluster:
        old = shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "old.toml")
        change_list(cluster, retiring(4, 5))
        leaving = [server["pid"] for server in cluster.role("server")[4:]]
        commit(cluster, str(old))
        kill_and_wait(*leaving)
        return exported(cluster, "f") == f"o*{SIZE}"


lost = [commit.__name__ for commit in (save, close) if not survives(commit)]
verdict(not lost, f"without the retired servers the file cannot be read after: {lost}" if lost else "both files have survived")
