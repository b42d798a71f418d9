#!/usr/bin/python3
"""Rows 13 and 241: a status is true, and a pinned checkpoint stays. `sheaf copy --checkpoint N` judges an older checkpoint as if it were
the newest. Every job here ends well, and the file's newest checkpoint is whole.

1. A pinned checkpoint was accepted by its job's good end. A later save begins with MPI_File_delete, as PnetCDF's does. From then on the
   copy is refused for good: "another job has deleted it and has not ended well". `sheaf accept` changes nothing, and the other advice is
   `sheaf rm FILE`, which removes the whole file with its pins.
2. SHEAF_KEEP_EVERY has pinned a provisional close. The refusal says that its job has not ended well, and advises `sheaf rm --after 1`,
   which removes the whole checkpoints of later jobs.

The script takes the advice that it gets. With CONTROL=1 nothing is deleted, and every close is whole.
"""
import os
import re

from steps import Cluster, Folder, exported, require, take, verdict

CONTROL = os.environ.get("CONTROL")


def job(store, file, *saves, deletes=False, **settings):
    steps = [f"0: delete sheaf:{file}", "barrier world"] * deletes
    for each, letter in saves:
        steps += [f"open a world new sheaf:{file}", f"write_all a 0+ {each} {letter}", "close a"]
    done = take(store, steps, mpi="mpich", **settings)
    require(not done.failures() and done.process.returncode == 0, f"a job fails: {done.err()}")


def archives(store, file):
    """Runs each command that a refusal names, the harmless one first, until the copy succeeds."""
    def copy():
        return store.sheaf("copy", file, "--checkpoint", 2, "--to", Folder().dir)
    said = copy()
    for advice in sorted(re.findall(r"`sheaf ((?:accept|rm) [^`]*)`", said.stderr)):
        store.sheaf(*advice.split())
        if exported(store, file) != "d*400":
            return [f"{file}: the refusal advises `sheaf {advice}`, after which the newest is {exported(store, file)}"]
        if copy().returncode == 0:
            break
    return [f"{file}: it says that a job has not ended well"] if "has not ended well" in said.stderr else []


def problems_of(store):
    job(store, "deleted", (200, "a"))
    job(store, "deleted", (100, "b"))
    require(store.sheaf("pin", "deleted", 2).returncode == 0, "the pin fails")
    job(store, "deleted", (200, "d"), deletes=not CONTROL)
    part = 200 if CONTROL else 100
    for saves in [(200, "a")], [(part, "b"), (part, "c")], [(200, "d")]:
        job(store, "every", *saves, SHEAF_KEEP_EVERY=1)
    return archives(store, "deleted") + archives(store, "every")


with Cluster(4, 0) as cluster:
    problems = [f"{kind}, {problem}" for kind, store in [("servers", cluster), ("folder", Folder())] for problem in problems_of(store)]
verdict(not problems, "; ".join(problems) or "both are copied")
