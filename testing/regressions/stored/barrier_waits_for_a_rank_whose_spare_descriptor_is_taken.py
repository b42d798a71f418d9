#!/usr/bin/python3
"""Promises 7 and 140. Rank 0's program holds all its descriptors, and rank 1 uses the shared pointer, for which it keeps a connection to
rank 0. Rank 2 then writes, and makes a barrier with rank 3. That must end. In the control rank 1 connects before the descriptors go."""
from steps import Folder, Steps, eventually, require, verdict

HOARD, CONNECT = ["0: hoard", "meet"], ["1: append a s", "meet"]


def outcome(steps, seconds):
    steps = ["open a world new sheaf:f", "0: write a 0 100 o", "sync a", "barrier world", *steps,
             "2: write a 100 100 n => write", "2,3: barrier pair => barrier", "meet", "0: release", "meet", "close a"]
    with Steps(Folder(), steps, ranks=4) as job:
        require(eventually(lambda: job.of("write"), 100) and not job.failures(), f"rank 2 has not written: {job.err()[-300:]}")
        if not eventually(lambda: len(job.of("barrier")) == 2, seconds):
            return f"is still in the barrier after {seconds} s"
        return f"fails in {job.failures()}" if job.finish().failures() else "ends well"


require(outcome(CONNECT + HOARD, 100) == "ends well", "the control failed")
found = outcome(HOARD + CONNECT, 15)
verdict(found == "ends well", f"the job {found}")
