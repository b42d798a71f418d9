#!/usr/bin/python3
"""Promise 48. HDF5's subfiling driver names its data after the inode of a stub, so no draft can stand in for that stub. Its open
must be refused on every store, and leave what is at the path. The program stands in for an HDF5 that has the driver."""
from every_store import Paths
from steps import HERE, Folder, Launch, compiled, require, verdict

program, paths = compiled(HERE / "subfiling_stub.c", cc="mpicc.openmpi"), Paths()


def is_refused(store, path):
    with Launch(store, [program, path], 1) as job:
        require(job.ends(), "a job did not end")
        return job.out().strip() == "refused" and "subfiling driver" in job.err()


old, new = paths.dir / "old", paths.dir / "new"
old.write_text("o")
inode = old.stat().st_ino
found = {
    "old": is_refused(paths, old) and old.stat().st_ino == inode and old.read_text() == "o",
    "new": is_refused(paths, new) and not new.exists(),
    "stored": is_refused(Folder(), "sheaf:f"),
}
verdict(all(found.values()), f"what went right: {found}")
