#!/usr/bin/python3
"""Promises 50 and 144. A job of one rank replaces a file on a tight disk, and then writes another, which fits once the replaced
version has gone. That output must be whole, however the rank writes it. CONTROL=1 runs without the layer."""
import os

from rig import MiB, Mpi, program, require, runs, small_disk, verdict

# The way of writing, the size of the disk in KiB, and that of the output.
CASES = [("fwrite", 8192 + 128, 200 << 10)] + [(way, 10240, 4 * MiB) for way in ["fprintf", "fwrite_unlocked", "putc", "mmap"]]
model = program("mpich", "fills_the_rest.c")
wrong = []
for way, disk, size in CASES:
    where = small_disk(f"{disk}k")
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    job = Mpi("mpich", 1, where, [model, way, size], sheaf=not os.environ.get("CONTROL")).wait(200)
    require(not job.hung and job.outcomes("close") == ["ok"], f"{way}: the save: {job}")
    if not job.is_clean or runs(where / "log") != f"a{size}":
        wrong.append(f"with {way} the output is {runs(where / 'log')} of {size} bytes, {job}")
verdict(not wrong, "; ".join(wrong) or "every output is whole")
