#!/usr/bin/python3
"""Promise 60: a job's overlapping opens of a file see each other's synced writes. A job creates a file, opens it a second time for reading,
writes, and reads after a sync, a barrier and a sync. The controls are a plain file, and a stored one that is synced before the second open.
The reader must not bring the file into being: no other job sees it meanwhile, and it stays away once its job has deleted it."""
from steps import *


def case(store, path, early=()):
    job = take(store, [f"open a world new {path}", *early, f"open b world read {path} => open", "write_all a 0+ 4 a", "sync a",
                       "barrier world", "sync b", "read b 0 8 => read", "close b", "close a"], mpi="mpich")
    return job.of("open"), job.of("read", "found")


def stays_absent(store):
    steps = ["open a world new sheaf:g", "open b world read sheaf:g", "close b", "open b world read sheaf:g", "pause open",
             "0: delete sheaf:g", "barrier world", "open c world read sheaf:g => deleted", "close b", "close a"]
    with Steps(store, steps, mpi="mpich") as job:
        job.reach("open")
        stranger = take(store, ["open a world read sheaf:g => open"], mpi="mpich")
        job.go("open")
        job.finish()
    return all(stranger.of("open")) and job.of("deleted") == stranger.of("open") and exported(store, "g") is None


WANTED = [0, 0], ["a*8", "a*8"]
require(case(Plain, SCRATCH / "plain") == case(Folder(), "sheaf:f", ["sync a"]) == WANTED, "a control went wrong")
with Cluster(servers=3) as cluster:
    results = [case(Folder(), "sheaf:f"), case(cluster, "sheaf:f")]
    if results == [WANTED] * 2 and not (stays_absent(Folder()) and stays_absent(cluster)):
        verdict(False, "a file that was never committed was found by another job, or after its deletion")
verdict(results == [WANTED] * 2, f"in a folder and on servers, the reader's open gave the classes {[opened for opened, _ in results]}")
