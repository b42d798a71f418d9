#!/usr/bin/python3
"""Promises 6 and 9, on Lustre: no reader gets a checkpoint that a power cut can take back. A job dies just after the rename that commits 2.
A restart through SHEAF_FROM can create no file there, and so cannot sync that. It must not get 2 until the owner has. It must get all that
is durable, also if its saver has died in its turn."""
from trap import HERE, OK, SCRATCH, UNAVAILABLE, Folder, MiB, kept, killed_save, name, require, restart, saves, shim, verdict, whole

load, commits = whole(MiB), SCRATCH / "commits"
commits.touch()
lustre = {"LD_PRELOAD": str(shim(HERE / "lustre.c")), "LUSTRE_COMMITS": str(commits)}


def left_by_a_death(call, action):
    folder = Folder()
    saves(folder, load, "f", 1)
    killed_save(folder, whole(MiB, 1), "f", 2, call, action)
    require(kept(folder, "f") == [1, 2] and any((folder.dir / "f.sheaf/.work/turn").iterdir()), "the job did not die in its turn")
    return folder


def read_from(folder, number=0):
    return restart(Folder(), load, "f", number, SHEAF_FROM=str(folder.dir), **lustre).status


unsynced = left_by_a_death("rename * -> f.sheaf/2", "killafter")
found = {"unsynced": read_from(unsynced), "the one before": read_from(unsynced, 1)}
require(str(unsynced.dir) not in commits.read_text(), "the reader has synced the other folder")
require(restart(unsynced, load, "f", **lustre).status == OK, "the owner's restart failed")
found["after the owner"] = read_from(unsynced)
found["with its result"] = read_from(left_by_a_death(f"link * -> .sheaf/runs/*/1.{'?' * 16}", "killafter"))
verdict([*found.values()] == [UNAVAILABLE, OK, OK, OK], f"the reads gave { {case: name(status) for case, status in found.items()} }")
