#!/usr/bin/python3
"""Promises 7 and 140. Rank 0's program holds all its descriptors. Meanwhile rank 2 writes, and makes a barrier with rank 3, twice.
Those barriers must end, every rank must then read the write, and the close must succeed."""
from steps import Folder, Steps, exported, verdict

steps = ["open a world new sheaf:f", "0: write a 0 100 o", "sync a", "barrier world", "0: hoard", "meet",
         "2: write a 0 100 m", "2,3: barrier pair", "2: write a 0 100 n", "2,3: barrier pair => barrier", "meet",
         "0: release", "meet", "read a 0 100 => read", "close a"]
folder = Folder()
with Steps(folder, steps, ranks=4) as job:
    has_ended = job.ends()
found = job.of("read", "found") + [exported(folder, "f")]
verdict(has_ended and not job.failures() and found == ["n*100"] * 5,
        f"{len(job.of('barrier'))} of 2 ranks left the barrier. The ranks and the export found {found}, with the failures {job.failures()}")
