#!/usr/bin/python3
"""Promise 50. HDF5's subfiling driver names its data after the inode of a stub, so a close must leave that inode at the path.
A stored file has none, and must be refused. The program stands in for an HDF5 that has the driver."""
from every_store import Paths
from steps import HERE, Folder, Launch, compiled, require, verdict

program, paths = compiled(HERE / "subfiling_stub.c", cc="mpicc.openmpi"), Paths()


def printed(store, path):
    with Launch(store, [program, path], 1) as job:
        require(job.ends(), "a job did not end")
        return job.out().strip()


def keeps_inode(path):
    found = printed(paths, path)
    return path.exists() and found == str(path.stat().st_ino)


(paths.dir / "old").write_text("o")
found = {name: keeps_inode(paths.dir / name) for name in ("old", "new")} | {"stored": printed(Folder(), "sheaf:f") == "refused"}
verdict(all(found.values()), f"what went right: {found}")
