#!/usr/bin/python3
"""Promises 26 and 138: a handler may close the file of a call that has failed, and gets no file for an open or a deletion.
That holds for ordinary paths and for stored files. Freed memory is overwritten, so that a use of it shows."""

from rig import Mpi, folder, program, verdict

CALLS, RANKS = 10, 2
wrong = {}
for flavour in ["mpich", "ompio"]:
    for name in ["rst", "sheaf:rst"]:
        where = folder()
        command = [program(flavour, "closing_handler.c"), name]
        job = Mpi(flavour, RANKS, where, command, SHEAF_STORE=folder(), MALLOC_PERTURB_=165, GLIBC_TUNABLES="glibc.malloc.tcache_count=0")
        if not job.wait(100).is_clean or len(job.lines) != CALLS * RANKS:
            wrong[flavour, name] = f"{job}, after {job.lines[-1:]}"
verdict(not wrong, f"what went wrong: {wrong}" if wrong else "each call has failed, and called its handler once")
