#!/usr/bin/python3
"""Row 250. An exception ends h5py's `with` after one of two fields, and its close is the same call as after a whole save. So half a save is
committed. The job's error exit must have the restart refused, and in every store its command must bring the previous version back."""
import re

from every_store import Paths, name_in, on_every_store
from steps import Launch, require, run, verdict

PROGRAM = """
import sys

import h5py
from mpi4py import MPI

path, value, world = sys.argv[1], int(sys.argv[2]), MPI.COMM_WORLD
with h5py.File(path, "w" if value else "r", driver="mpio", comm=world) as file:
    if value:
        fields = [file.create_dataset(name, [world.size], "i4", fillvalue=0) for name in "ab"]
        fields[0][world.rank] = value
        if value == 2:
            raise ArithmeticError("the model has blown up")
        fields[1][world.rank] = value
    elif world.rank == 0:
        print(file["a"][-1], file["b"][-1])
"""


def problems(store):
    def job(value):
        with Launch(store, ["/usr/bin/python3", "-c", PROGRAM, name_in(store, "rst.h5"), value], 2) as it:
            require(
                it.ends() and (not value or (it.process.returncode != 0) == (value == 2)),
                f"the job of {value} went wrong: {it.err()[-300:]}",
            )
            return it.out().strip(), it.err()

    job(1)
    job(2)
    half, said = job(0)
    command = re.search(r"To go back to it, run(?:: (.*)| `sheaf (.*?)`)", said)
    if half or not command:
        return [f"the restart after the exception read {half!r}, and said {said[-300:]}"]
    run("sh", "-c", command[1]) if isinstance(store, Paths) else store.sheaf(*command[2].split())
    return [] if (found := job(0)[0]) == "1 1" else [f"the restart read {found}"]


wrong = on_every_store(problems)
verdict(not wrong, "; ".join(wrong) or "every store had kept the previous version")
