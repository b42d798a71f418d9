#!/usr/bin/python3
"""Rows 10 and 74. An MPI-IO job saves all of a file as b, over checkpoint 1, which is a. The operator runs `sheaf rm --after 1`, and a
successor makes one save, in two opens, of the first half. The old job's partial close then succeeds, and a restart reads its c beside a.
With CONTROL=1 the successor saves in one open."""
import os

from steps import Cluster, Folder, Steps, exported, require, take, verdict


def writing(each, letter, at=0):
    return ["open a world new sheaf:f", f"write_all a {at}+ {each} {letter}", "close a"]


def problems_of(kind, store):
    require(not take(store, writing(200, "a"), mpi="mpich").failures(), "the first save fails")
    with Steps(store, [*writing(200, "b"), "pause saved", *writing(100, "c")], mpi="mpich") as job:
        job.reach("saved")
        require(store.sheaf("rm", "f", "--after", 1).returncode == 0, "going back fails")
        successor = writing(100, "x") if os.environ.get("CONTROL") else [*writing(50, "x"), *writing(50, "x", 100)]
        require(not take(store, successor, mpi="mpich").failures(), "the successor fails")
        job.go("saved")
        failures = job.finish().failures()
    return [] if failures else [f"{kind}: no call fails, and a restart reads {exported(store, 'f')}"]


with Cluster(4, 0) as cluster:
    stores = {"servers": cluster, "segments": Folder(), "flat": Folder(SHEAF_FORMAT="flat")}
    problems = [problem for kind, store in stores.items() for problem in problems_of(kind, store)]
verdict(not problems, "; ".join(problems) or "every partial close is refused")
