#!/usr/bin/python3
"""What no design can give. An exception ends h5py's `with` after one of two fields, and its close is the same call as after a whole save.
So half a save is committed. In every store, the guide's step must then bring the previous version back."""
from every_store import Paths, name_in, on_every_store
from steps import Launch, require, verdict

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
            require(it.ends() and (it.process.returncode != 0) == (value == 2), f"the job of {value} went wrong: {it.err()[-300:]}")
            return it.out().strip()

    job(1)
    job(2)
    require((half := job(0)) == "2 0", f"the close after the exception left {half}")
    if isinstance(store, Paths):
        for replaced in store.dir.glob("sheaf-incomplete/rst.h5.*.replaced"):
            replaced.replace(store.dir / "rst.h5")
    else:
        store.sheaf("rm", "rst.h5", "--after", 1)
    return [] if (found := job(0)) == "1 1" else [f"the restart read {found}"]


wrong = on_every_store(problems)
verdict(not wrong, "; ".join(wrong) or "every store had kept the previous version")
