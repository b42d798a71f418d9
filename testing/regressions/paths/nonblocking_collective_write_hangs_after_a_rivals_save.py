#!/usr/bin/python3
"""Promises 22 and 53: of two jobs that write one file, the second to close gets an error, and its calls end. Rank 0 of a job writes a header
to a file that exists. Another job saves the file. Then both ranks of the first call MPI_File_iwrite_all, wait for it if it has started, and close.
In the controls there is no rival, or the write is a blocking one."""
from rig import *


def closes(form, has_rival):
    where, gate = folder(rst=b"o" * 200), folder() / "gate"
    job = Mpi("mpich", 2, where, [compiled(HERE / "late_collective.c", cc="mpicc.mpich"), form, gate])
    reaches(gate)
    if has_rival:
        require(Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,r,0,8 close,0").wait().is_clean, "the rival failed")
    gate.touch()
    return job.wait(60).outcomes("close") + ["hung"] * job.hung, job.notices


require(closes("nonblocking", False)[0] == ["ok", "ok"] and closes("blocking", True)[0] == ["failed", "failed"], "a control went wrong")
found, notices = closes("nonblocking", True)
verdict(found == ["failed", "failed"], f"the closes gave {found}, after {notices}")
