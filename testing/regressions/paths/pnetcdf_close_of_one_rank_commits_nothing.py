#!/usr/bin/python3
"""docs/mpiio.md: "The close of each commits what was written through it". All ranks have a stored file open with PnetCDF. Rank 1 opens it
once more by itself, writes in independent mode, and closes that. The job is then killed. If the close succeeded, the write must be there.
In the controls the ranks have no other open, or the file is on an ordinary path."""
from rig import *

model = compiled(HERE / "pnetcdf_opens.c", "-lpnetcdf", cc="mpicc.openmpi")


def outcome(path, first):
    where, store, gate = folder(), folder(), folder() / "gate"

    def start(steps):
        return Mpi("ompio", 2, where, [model, path, gate, *steps.split()], SHEAF_STORE=store, SHEAF_INTERFACE="lo",
                   SHEAF_UPDATES="rst")

    job = start(f"make {first} 1/self1 1/indep1 1/put1 1/close1 barrier pause")
    reaches(gate)
    job.kill()
    return job.outcomes("close1"), start("show").wait(200).outcomes("cells")[:1]


SAVED = (["ok"], ["oooDoooo"])
require(outcome("sheaf:rst", "") == outcome("rst", "world0") == SAVED, "a control went wrong")
found = outcome("sheaf:rst", "world0")
verdict(found == SAVED or found[0] == ["failed"], f"rank 1's close, and the cells after the kill: {found}")
