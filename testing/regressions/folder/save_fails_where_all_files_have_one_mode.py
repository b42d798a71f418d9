#!/usr/bin/python3
"""A file system gives all its files one mode, and refuses to change that, as `bindfs --perms=0770 --chmod-deny` does.
Its directories are closed to others. Saves must succeed there."""
from trap import *

load, found = whole(MiB, 1), {}
for mode in "0770", "0660", "0755":
    with Job(Folder(), 1, 1, LD_PRELOAD=str(shim(HERE / "one_mode.c")), ONE_MODE=mode) as job:
        found[mode] = [name(job.save(load, "sea", number).status) for number in (1, 2)]
verdict(all(it == ["OK", "OK"] for it in found.values()), f"two saves, by the mode of files: {found}")
