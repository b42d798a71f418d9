#!/usr/bin/python3
"""Promises 22 and 53: of two jobs that write one file, the second to close gets an error, and its calls end. Another job saves a file that a job has open.
Both its ranks then start MPI_File_iwrite_all, pass a message, and only then wait. Starting such a call must not wait for other ranks. In the controls there is no rival."""
from rig import *

model = compiled(HERE / "overlap.c", cc="mpicc.mpich")


def closes(case, has_rival):
    where, gate = folder(rst=b"o" * 200), folder() / "gate"
    job = Mpi("mpich", 2, where, [model, case, gate])
    reaches(gate)
    if has_rival:
        require(Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,r,0,8 close,0").wait().is_clean, "the rival failed")
    gate.touch()
    return job.wait(60).outcomes("close") + ["hung"] * job.hung


CASES = ["relay", "header"]
require(all(closes(case, False) == ["ok", "ok"] for case in CASES), "a control went wrong")
found = {case: closes(case, True) for case in CASES}
verdict(all(it == ["failed", "failed"] for it in found.values()), f"the closes gave {found}")
