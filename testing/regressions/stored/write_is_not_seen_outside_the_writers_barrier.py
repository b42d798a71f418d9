#!/usr/bin/python3
"""Promise 140: the other ranks of an open see a write after the writer's next barrier. Rank 0 writes, and makes a barrier with rank 1.
Rank 2 of the same open hears of that by MPI_Allreduce, and reads the old bytes, with success. With CONTROL=1 all ranks make the barrier."""
import os

from every_store import name_in, on_every_store
from steps import Plain, SCRATCH, require, take, verdict

barrier = "barrier world" if os.environ.get("CONTROL") else "0,1: barrier pair"


def stale_reads(store, name):
    job = take(store, [f"open a world new {name}", "0: write a 0 100 o", "sync a", "barrier world", "sync a", "0: write a 0 100 n", barrier,
                       "meet", "read a 0 100 => read", "close a"], ranks=3)
    require(not job.failures() and len(job.of("read")) == 3, f"the job went wrong: {job.failures()} {job.err()[-300:]}")
    return [f"rank {rank} read {found}" for rank, found in enumerate(job.of("read", "found")) if found != "n*100"]


require(not stale_reads(Plain, SCRATCH / "f"), "the program is wrong without Sheaf")
stale = on_every_store(lambda store: stale_reads(store, name_in(store, "f")))
verdict(not stale, f"n*100 was written before the barrier: {stale}" if stale else "every rank read the write")
