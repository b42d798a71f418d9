#!/usr/bin/python3
"""Promise 62: memory does not grow with what is written. Rank 0 keeps track of the independent writes to an HDF5 file. Four ranks make
100,000 each, with no collective call on the file. A record of all would take over 20 MB."""
from steps import Folder, Launch, hdf5_program, require, verdict

with Launch(Folder(), [hdf5_program("hdf5_scattered.c"), "sheaf:f.h5", 100_000], 4) as job:
    require(job.ends(600), "the job did not end")
    if job.process.returncode:
        verdict(False, f"a call failed, or a cell is wrong: {job.err()[-300:]}")
early, late = map(int, job.out().split())
verdict(late - early < 4000, f"in the last three quarters of the writes, rank 0 grew by {late - early} KiB")
