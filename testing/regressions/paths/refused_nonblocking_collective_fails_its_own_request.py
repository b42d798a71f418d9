#!/usr/bin/python3
"""Promises 50 and 53. Another job saves a file that rank 0 of a job has written, and rank 1 has not. Rank 1's MPI_File_iwrite_at_all is then refused.
Each kind of wait and test must give that error once, for that request and no other, and call the file's handler once. In the control there is no rival."""
from rig import *

WAYS = 8


def errors(flavour, has_rival):
    where, gate = folder(rst=b"o" * 200), folder() / "gate"
    job = Mpi(flavour, 2, where, [program(flavour, "refused_request.c"), gate])
    reaches(gate)
    if has_rival:
        require(Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,r,0,8 close,0").wait(120).is_clean, "the rival failed")
    gate.touch()
    return job.wait(120).outcomes("errors")


FLAVOURS_WITH_THE_CALL = ["mpich", "ompio"]
require(all(errors(flavour, False) == ["0,0"] * 2 * WAYS for flavour in FLAVOURS_WITH_THE_CALL), "a control went wrong")
found = {flavour: errors(flavour, True) for flavour in FLAVOURS_WITH_THE_CALL}
verdict(all(it == ["0,0"] * WAYS + ["1,1"] * WAYS for it in found.values()), f"the errors and the calls of the handler: {found}")
