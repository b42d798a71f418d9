#!/usr/bin/python3
"""Rows 10 and 74, and "Going back" in docs/deploy.md: a job that is left running gets CONFLICT from a partial save once the file has gone
back to before what it last saved.

An MPI-IO job saves all of a file as b, over checkpoint 1, which is a. The operator runs `sheaf rm --after 1`. The job's next open rewrites
only the first half, as c. Every call succeeds, and a restart reads c beside a: a state that the model never had.
With CONTROL=1 the operator does nothing, and the restart reads c beside b.
"""
import os

from steps import Cluster, Folder, Steps, exported, require, take, verdict


def writing(each, letter):
    return ["open a world new sheaf:f", f"write_all a 0+ {each} {letter}", "close a"]


def problems_of(kind, store):
    require(not take(store, writing(200, "a"), mpi="mpich").failures(), "the first save fails")
    with Steps(store, [*writing(200, "b"), "pause saved", *writing(100, "c")], mpi="mpich") as job:
        job.reach("saved")
        if not os.environ.get("CONTROL"):
            require(store.sheaf("rm", "f", "--after", 1).returncode == 0, "going back fails")
        job.go("saved")
        failures = job.finish().failures()
    found = exported(store, "f")
    return [] if found == ("a*400" if failures else "c*200 b*200") else [f"{kind}: failed calls {failures}, and a restart reads {found}"]


with Cluster(4, 0) as cluster:
    stores = {"servers": cluster, "segments": Folder(), "flat": Folder(SHEAF_FORMAT="flat")}
    problems = [problem for kind, store in stores.items() for problem in problems_of(kind, store)]
verdict(not problems, "; ".join(problems) or "no store has a mix")
