#!/usr/bin/python3
"""Promises 22 and 28: a flat file holds 2,000 pieces of 4 bytes, 1 MiB apart. Once it has been touched, the next save compares DIR/FILE with its checkpoint.
That must take a few reads for each piece, and not one for each pair. It must still notice a byte that has changed, in a piece or in a hole."""
from trap import *

if "syscr:" not in read_or_empty(Path("/proc/self/io")):
    print("skipped: this kernel does not count a process's reads", flush=True)
    sys.exit(77)

COUNT = 2000
load = layout([[(i * MiB, 4) for i in range(rank, COUNT, 2)] for rank in range(2)], COUNT * MiB)
folder = Folder(SHEAF_FORMAT="flat")
flat = folder.dir / "f"


def reads(job):
    return sum(int(Path(f"/proc/{rank.pid}/io").read_text().split("syscr:")[1].split()[0]) for rank in job.ranks)


def flip(offset):
    with open(flat, "r+b") as file:
        byte, = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


with Job(folder, 2, patience=300) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    for offset in (1500 * MiB + 3, 1500 * MiB + 4, 1500 * MiB + MiB // 2, COUNT * MiB - 1):
        flip(offset)
        if job.save(load, "f", 2).status != CONFLICT:
            verdict(False, f"a change at {offset} was not noticed")
        flip(offset)
    before = reads(job)
    require(job.save(load, "f", 2).status == OK, "the save after the changes were undone failed")
    taken = reads(job) - before
verdict(taken < 100 * COUNT, f"comparing {COUNT} pieces took {taken} reads")
