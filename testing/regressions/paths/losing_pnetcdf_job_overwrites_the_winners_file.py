#!/usr/bin/python3
"""Promises 47, 48 and 53: of two jobs that write one file the first to close wins, and the other's failed close changes nothing.
A PnetCDF job creates a file. Another job saves that file, and its close succeeds. Then the first enters independent mode, writes half
of a variable, and closes. The file must still be the winner's. In the control the loser writes collectively."""
from rig import *

model = compiled(HERE / "pnetcdf_loser.c", "-lpnetcdf", cc="mpicc.openmpi")


def race(mode):
    where, gate = folder(), folder() / "gate"
    loser = Mpi("ompio", 2, where, [model, mode, gate])
    reaches(gate)
    winner = Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,w,0,4000 close,0").wait()
    require(winner.is_clean and runs(where / "rst") == "w4000", "the winner did not save")
    gate.touch()
    return loser.wait(60).outcomes("close"), runs(where / "rst")


RIGHT = ["failed", "failed"], "w4000"
control = race("collective")
require(control == RIGHT, f"the control gave {control}")
found = race("independent")
verdict(found == RIGHT, f"the loser's closes gave {found[0]}, and the winner's w4000 is now {found[1]}")
