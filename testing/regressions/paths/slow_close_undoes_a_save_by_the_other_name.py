#!/usr/bin/python3
"""Promise 12: the other names of a file that is written in place fare as without Sheaf. A job saves a file with two names, and is held at
each sync and write of its close in turn. Meanwhile another job saves the file by its other name. Both must succeed, and both names must
have the later save. The file system has locks that other nodes do not see, or has none."""
from pathlib import Path

from in_place import both_names, linked
from rig import HERE, Mpi, folder, may_not_fire, reaches, require, shim, verdict

SAVE = "open,0,world,w,{} put,0,{},0,16 {} close,0"
TRIP = shim(HERE / "trip.c")


def calls_of_the_close(locks: Path) -> list[tuple[str, int]]:
    """Each as its verb, and how many of that verb come before it."""
    where, own = linked(), folder()
    job = Mpi("mpich", 1, where, SAVE.format("rst", "a", f"pause,{own}/gate"), preload=[TRIP, locks], TRIP_LOG=own / "log")

    def count(verb: str) -> int:
        return (own / "log").read_text().count(f" {verb} {where}")

    reaches(own / "gate")
    before = {verb: count(verb) for verb in ["fsync", "write"]}
    (own / "gate").touch()
    require(job.wait(100).is_clean, f"the control: {job}")
    return [(verb, skip) for verb, first in before.items() for skip in range(first, count(verb))]


# Sheaf takes no such lock. These two keep it from coming to rely on one.
may_not_fire("local_locks.c", "no_locks.c")
wrong = []
for locks in [shim(HERE / "local_locks.c"), shim(HERE / "no_locks.c")]:
    calls = calls_of_the_close(locks)
    require(calls, "the close made no call")
    for verb, skip in calls:
        where, gate = linked(), folder() / "gate"
        first = Mpi("mpich", 1, where, SAVE.format("rst", "a", ""), preload=[TRIP, locks], TRIP=f"{verb} {skip} {gate} {where}*")
        reaches(gate)
        second = Mpi("mpich", 1, where, SAVE.format("latest", "b", ""), preload=[locks]).wait(100)
        gate.touch()
        if not (first.wait(100).is_clean and second.is_clean and both_names(where) == ["b16"] * 2):
            wrong.append(f"held at {verb} {skip}: {first}, {second}, and the names have {both_names(where)}")
verdict(not wrong, "; ".join(wrong) or "the later save stayed, under both names")
