#!/usr/bin/python3
"""Promise 1: a server whose disk no longer gives back what it stores confirms nothing. A job writes a new file and syncs it.
While the file is still open, a few bits rot on one server. The close must fail, or give a checkpoint that survives the loss of another."""
from steps import *

SIZE = 192 * MiB
WRITE = ["open a world new sheaf:f", f"write_all a 0+ {SIZE // 2} o", "sync a", "pause synced", "close a => close"]


def size_of(path):
    """A server may delete the manifest of an earlier revision at any moment."""
    with suppress(FileNotFoundError):
        return path.stat().st_size
    return 0


def is_right(rots):
    cluster = Cluster(6, 2)
    cluster.env |= {"LD_PRELOAD": str(shim(HERE.parent / "servers/rot_shim.c")), "SHIM_DIR": str(cluster.faults)}
    with cluster:
        with Steps(cluster, WRITE) as job:
            job.reach("synced")
            if rots:
                objects = found_in(cluster.dir / cluster.role("server")[1]["dir"], "**/*.sealed")
                (cluster.faults / "rotten").symlink_to(max(objects, key=size_of))
            job.go("synced"), job.finish()
        require(len(job.of("close")) == 2, "the job did not reach its close")
        if job.of("close") != [0, 0]:
            return rots
        cluster.destroy(cluster.role("server")[4])
        return exported(cluster, "f") == f"o*{SIZE}"


require(is_right(rots=False), "the control, without rot, failed")
is_kept = is_right(rots=True)
verdict(is_kept, "the close has committed no rot" if is_kept else "the close succeeded, and after one loss the file cannot be read")
