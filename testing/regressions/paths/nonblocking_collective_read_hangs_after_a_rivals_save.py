#!/usr/bin/python3
"""Promises 22 and 53: the calls of a job that has lost to a rival end. Rank 0 of a job writes a header to a file that exists. Another job saves
the file. Then both ranks of the first call MPI_File_iread_all, wait for it if it has started, and close. In the control there is no rival."""
from rig import *

model = compiled(HERE / "overlap.c", cc="mpicc.mpich")


def hangs(has_rival):
    where, gate = folder(rst=b"o" * 200), folder() / "gate"
    job = Mpi("mpich", 2, where, [model, "reading", gate])
    reaches(gate)
    if has_rival:
        require(Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,r,0,8 close,0").wait().is_clean, "the rival failed")
    gate.touch()
    return job.wait(20).hung


require(not hangs(False), "the control went wrong")
verdict(not hangs(True), "the job must end within 20 s")
