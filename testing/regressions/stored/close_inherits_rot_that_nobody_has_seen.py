#!/usr/bin/python3
"""Promises 1 and 12: a close that succeeds has stored every byte, "and the bytes that it inherits". A stored file rots, before or while
a job has it open. The job changes 8 bytes and closes. That must fail, or give a checkpoint that can be read: on servers, after one is lost."""
from steps import *

UPDATE = ["open a world old sheaf:f", "write_all a 0+ 4 n", "sync a", "pause synced", "close a => close"]


def largest(files):
    return max((path for path in files if path.is_file()), key=lambda path: path.stat().st_size)


def is_updated(store, size, rot, is_late):
    """Whether the close has succeeded."""
    take(store, ["open a world new sheaf:f", f"write_all a 0+ {size // 2} o", "close a"])
    if not is_late:
        rot()
    with Steps(store, UPDATE) as job:
        job.reach("synced")
        if is_late:
            rot()
        job.go("synced"), job.finish()
    require(len(job.of("close")) == 2, "the job did not reach its close")
    return job.of("close") == [0, 0]


def in_folder(format, is_late, rots=True):
    folder = Folder(SHEAF_FORMAT=format)
    size = 8 * MiB

    def rot():
        path = largest((folder.dir / "f.sheaf").rglob("*"))
        before = path.stat()
        with open(path, "r+b") as file:
            file.seek(MiB)
            file.write(b"rot" * rots)
        # Otherwise a flat image would pass for one that its user has edited.
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    if not is_updated(folder, size, rot, is_late):
        return rots
    return exported(folder, "f") == f"n*8 o*{size - 8}"


def on_servers(is_late, rots=True):
    cluster = Cluster(6, 2)
    cluster.env |= {"LD_PRELOAD": str(shim(HERE.parent / "servers/rot_shim.c")), "SHIM_DIR": str(cluster.faults)}
    size = 192 * MiB

    def rot():
        if rots:
            objects = (cluster.dir / cluster.role("server")[1]["dir"]).rglob("*.sealed")
            (cluster.faults / "rotten").symlink_to(largest(objects))

    with cluster:
        if not is_updated(cluster, size, rot, is_late):
            return rots
        cluster.destroy(cluster.role("server")[4])
        return exported(cluster, "f") == f"n*8 o*{size - 8}"


require(in_folder("segments", False, rots=False) and on_servers(False, rots=False), "a control, without rot, failed")
wrong = []
for when, is_late in [("before the open", False), ("after the sync", True)]:
    wrong += [f"{format}, {when}" for format in ["segments", "flat"] if not in_folder(format, is_late)]
    wrong += [f"servers, {when}"] * (not on_servers(is_late))
verdict(not wrong, f"a close succeeded over rot, and cannot be read: {'; '.join(wrong)}" if wrong else "no close committed rot")
