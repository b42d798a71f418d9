#!/usr/bin/python3
"""Promise 33: a folder that is full for a moment, just as a rank stores the index of what it has written, fails no call."""
from steps import HERE, Folder, MiB, exported, shim, take, verdict

STEPS = ["open a world new sheaf:f", "view a 0+ 512 2048", f"write_all a 0 {8 * MiB} c", "close a"]

folder = Folder()
job = take(folder, STEPS, ranks=4, preload=[shim(HERE / "briefly_full.c")])
found = exported(folder, "f")
verdict(not job.failures() and found == f"c*{32 * MiB}", f"{job.failures()} failed, and the file is {found}")
