#!/usr/bin/python3
"""Promises 28 and 73: a flat file holds 100 pieces of 100 bytes, far apart. What `sheaf verify` reads must be in keeping with what is stored."""
from trap import *

if "rchar:" not in read_or_empty(Path("/proc/self/io")):
    print("skipped: this kernel does not count what a process reads", flush=True)
    sys.exit(77)

COUNT, GAP = 100, 64 * MiB
folder = Folder(SHEAF_FORMAT="flat")
saves(folder, layout([[(i * GAP, 100) for i in range(rank, COUNT, 2)] for rank in range(2)], COUNT * GAP), "f", 1)
# A process's count includes the children that it has waited for.
counts = SCRATCH / "counts"
run("sh", "-c", f'"$0" verify f && cat /proc/$$/io > {counts}', RELEASE / "sheaf", **folder.env)
read = int(counts.read_text().split("rchar:")[1].split()[0])
require(read >= COUNT * 100, "the reads were not counted")
verdict(read < COUNT * MiB // 4, f"verifying 10 kB read {read} bytes")
