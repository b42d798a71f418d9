#!/usr/bin/python3
"""Row 254. A model deletes its file and dies. At the restart h5py's mode "a" is refused, and so creates the file exclusively.
That must fail too, or the model starts cold, and its close takes the last save. A job that has deleted the file itself may do it."""
from saving import judge
from steps import Launch, require

PROGRAM = """
import os
import sys
from contextlib import suppress

import h5py
from mpi4py import MPI

path, world = sys.argv[1], MPI.COMM_WORLD
for step in sys.argv[2:]:
    if step == "append":
        try:
            with h5py.File(path, "a", driver="mpio", comm=world) as file:
                said = len(file)
                file.create_dataset(f"record{said}", [1], "i4")
        except OSError:
            said = "refused"
        if world.rank == 0:
            print(said, flush=True)
    elif step == "crash":
        os.kill(os.getpid(), 9)
    elif world.rank == 1:
        with suppress(MPI.Exception):
            MPI.File.Delete(path)
    world.Barrier()
"""


def story(new_model):
    model = new_model()

    def job(steps):
        settings = {} if model.is_stored else {"SHEAF_PATHS": model.dir}
        with Launch(model.store, ["/usr/bin/python3", "-c", PROGRAM, model.path, *steps.split()], 2, **settings) as it:
            require(it.ends() and (it.process.returncode != 0) == ("crash" in steps), f"{steps} went wrong: {it.err()[-300:]}")
            model.said = it.err()
            return it.out().split()

    yield "the first job", job("append append"), ["0", "1"]
    job("delete crash")
    yield "the restart", (restart := job("append")), ["refused"]
    if restart != ["refused"]:
        return
    model.after_accepting()
    yield "bringing it back", job("append"), ["2"]
    job("delete crash")
    yield "a job that deletes it too", job("delete append"), ["0"]


judge(story, ("flat", "servers", "ordinary"))
