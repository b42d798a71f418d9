#!/usr/bin/python3
"""Rows 10, 74 and 561. Between two opens of an MPI-IO job, its file goes back. A close that would inherit from what is left fails,
and one that replaces all of it succeeds. What the job does to its own file fails nothing."""
from concurrent.futures import ThreadPoolExecutor

from steps import Cluster, Folder, Steps, exported, new_name, require, take, verdict


def writing(each, letter, *first, at=0):
    return ["open a world new FILE", *first, f"write_all a {at}+ {each} {letter}", "close a"]


def reading(each):
    return ["open a world read FILE", f"read_all a 0+ {each}", "close a"]


def alone(rank, letter, at):
    return [f"{rank}: open a self new FILE", f"{rank}: write a {at} 200 {letter}", f"{rank}: close a", "meet"]


def naming(file, steps):
    return [step.replace("FILE", f"sheaf:{file}") for step in steps]


def go_back(store, file):
    require(store.sheaf("rm", file, "--after", 1).returncode == 0, "going back fails")


def remove(store, file):
    require(store.sheaf("rm", file).returncode == 0, "the removal fails")


def save_more(store, file, times=1):
    for _ in range(times):
        require(not take(store, naming(file, writing(200, "s")), mpi="mpich").failures(), "another job's save fails")


def go_on_otherwise(store, file):
    go_back(store, file)
    save_more(store, file)


SAVE, HALF = writing(200, "b"), writing(100, "c")
# What the job does first, what happens meanwhile, what it does then, whether that fails, and what a restart reads.
CASES = {
    "removed": (SAVE, remove, HALF, True, None),
    "a successor": (SAVE, go_on_otherwise, HALF, True, "s*400"),
    "a header is read": (SAVE, go_back, [*reading(4), *HALF], True, "a*400"),
    "a record is added": (writing(50, "b", at=400), go_back, writing(50, "c", at=500), True, "a*400"),
    "rank 1 has saved": (["1: open a self new FILE", "1: write a 0 400 b", "1: close a"], go_back, HALF, True, "a*400"),
    "only read": (["pause first", *reading(200)], go_back, HALF, True, "a*400"),
    "all is read": (SAVE, go_back, [*reading(200), *HALF], False, "c*200 a*200"),
    "all is saved": (SAVE, go_back, [*writing(200, "d"), *HALF], False, "c*200 d*200"),
    "emptied": (SAVE, go_back, writing(100, "c", "resize a 0"), False, "c*200"),
    "deleted": (SAVE, go_back, ["1: delete FILE", "meet", *HALF], False, "c*200"),
    "others have saved": (SAVE, lambda store, file: save_more(store, file, 4), HALF, False, "c*200 s*200"),
    "in turn": ([*alone(0, "b", 0), *alone(1, "b", 200)], lambda *_: None, [*alone(0, "c", 0), *alone(1, "d", 200)], False, "c*200 d*200"),
}


def problem_of(store, case):
    before, meanwhile, after, must_fail, wanted = CASES[case]
    file = new_name()
    require(not take(store, naming(file, writing(200, "a")), mpi="mpich").failures(), "the first save fails")
    with Steps(store, naming(file, [*before, "pause then", *after]), mpi="mpich", SHEAF_UPDATES="*") as job:
        if "pause first" in before:
            job.reach("first")
            save_more(store, file)
            job.go("first")
        job.reach("then")
        meanwhile(store, file)
        job.go("then")
        failures = job.finish().failures()
    found = exported(store, file)
    return (bool(failures), found) != (must_fail, wanted) and f"{case}: failed calls {failures}, and a restart reads {found}"


with Cluster(4, 0) as cluster, ThreadPoolExecutor(3) as pool:
    stores = {"servers": cluster, "segments": Folder(), "flat": Folder(SHEAF_FORMAT="flat")}
    found = pool.map(lambda store: [problem_of(store, case) for case in CASES], stores.values())
    problems = [f"{kind}: {problem}" for kind, each in zip(stores, found, strict=True) for problem in each if problem]
verdict(not problems, "; ".join(problems) or "only the closes that would mix two states failed")
