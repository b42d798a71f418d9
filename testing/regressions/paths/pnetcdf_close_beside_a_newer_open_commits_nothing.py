#!/usr/bin/python3
"""Promise 55. One rank opens a stored file by itself with PnetCDF, and then all ranks open it. That rank writes through its own open in
independent mode, and closes it. The job is then killed, and the write must be there."""
from rig import *

model = compiled(HERE / "pnetcdf_opens.c", "-lpnetcdf", cc="mpicc.openmpi")


def outcome(rank):
    where, store, gate = folder(), folder(), folder() / "gate"
    start = lambda steps: Mpi("ompio", 2, where, [model, "sheaf:rst", gate, *steps.split()], SHEAF_STORE=store, SHEAF_INTERFACE="lo",
                              SHEAF_UPDATES="rst")
    job = start(f"make {rank}/self1 world0 {rank}/indep1 {rank}/put1 {rank}/close1 barrier pause")
    reaches(gate)
    job.kill()
    return job.outcomes("close1") + start("show").wait(200).outcomes("cells")[:1]


found = [outcome(rank) for rank in (0, 1)]
verdict(found == [["ok", "ooCooooo"], ["ok", "oooDoooo"]], f"each rank's close, and the cells after the kill: {found}")
