#!/usr/bin/python3
"""Promises 26 and 138: the library never aborts its host. A program that starts MPI with MPI_Session_init has no MPI_COMM_SELF, which
the open of a stored file uses. The open must return, with success or an error. With CONTROL=1 the path is left to MPI."""

import os

from steps import Folder, HERE, Launch, SCRATCH, compiled, require, verdict

program = compiled(HERE / "session.c", cc="mpicc.mpich")
with Launch(Folder(), [program, SCRATCH / "f" if os.environ.get("CONTROL") else "sheaf:f"], 2, "mpich") as job:
    require(job.ends() and "opening" in job.out(), f"the job did not reach its open: {job.err()[-300:]}")
    has_returned = job.out().count("returned") == 2
    verdict(
        has_returned, "the open returned on both ranks" if has_returned else f"the job was aborted: {' '.join(job.err().split())[:200]}"
    )
