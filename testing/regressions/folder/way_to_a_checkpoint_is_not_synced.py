#!/usr/bin/python3
"""Promise 1: a saved checkpoint survives a loss of power. By POSIX a new directory's name is durable only once its parent has been synced.
A batch script makes the store, and may copy a checkpoint into it. This looks for those syncs among the calls of the save that follows."""
from trap import *

load, source = whole(MiB), Folder()
saves(source, load, "run/f", 1)


def unsynced(is_copied_in):
    home = Folder()
    (home.dir / "new").mkdir()
    store = Folder(home.dir / "new/store")
    if is_copied_in:
        shutil.copytree(source.dir / "run", store.dir / "run")
    trap = Trap(home, log=True)
    with Job(store, 2, **trap.env) as job:
        require(job.save(load, "run/f", 2).status == OK, "the save failed")
        calls = (trap.dir / "log").read_text().splitlines()
    require("fsync new/store/run/f.sheaf" in calls, "the log does not show the syncs")
    return [it for it in [".", "new", "new/store", "new/store/run"] if f"fsync {it}" not in calls]


fresh, copied = unsynced(False), unsynced(True)
verdict(not fresh and not copied, f"directories that were never synced: {fresh} for a first save, and {copied} after a copy")
