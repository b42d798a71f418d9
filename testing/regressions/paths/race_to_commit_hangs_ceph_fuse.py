#!/usr/bin/python3
"""Promise 53. A job's commit is overtaken by another's, within the rename that was to give its draft the file's name.
On ceph-fuse, that node then never answers a lookup of the file."""
from rig import *

where, gate, lost = folder(), folder() / "gate", LostRenames()
steps = "open,0,world,wc,rst put,0,{},0,8 close,0"
loser = Mpi("mpich", 1, where, steps.format("a"), preload=[lost.shim, shim(HERE / "trip.c")], TRIP=f"rename 0 {gate} *.next", **lost.env)
reaches(gate)
winner = Mpi("mpich", 1, where, steps.format("b")).wait()
gate.touch()
require(winner.is_clean and not loser.wait().hung and runs(where / "rst") == "b8", f"the winner: {winner}, the loser: {loser}")
verdict(not lost.looked_up(), f"the loser looked up {lost.looked_up()}")
