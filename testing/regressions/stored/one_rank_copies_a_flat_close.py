#!/usr/bin/python3
"""Promises 26 and 34: the ranks share the copy of a flat file's close. Whichever of their calls fails, the file gets every byte, and a
write that may still land cannot reach it. In memory, a copy that finds no room fails the close, and ends no rank."""
from pathlib import Path

import numpy as np
from steps import Folder, MiB, Steps, descendants, fault, mounted, read_or_empty, require, take, verdict

EACH = 8 * MiB


def writing(ranks, letters="abcd"):
    writes = [f"{rank}: write f {rank * EACH} {EACH} {letters[rank]}" for rank in range(ranks)]
    return ["open f world new sheaf:f", "resize f 0", *writes, "sync f"]


def is_whole(folder, ranks):
    expected = b"".join(letter.encode() * EACH for letter in "abcd"[:ranks])
    return (folder.dir / "f").read_bytes() == expected and folder.sheaf("verify", "f").returncode == 0


def bytes_read(job):
    ranks = [pid for pid in descendants(job.process.pid) if read_or_empty(Path(f"/proc/{pid}/comm")).startswith("steps")]
    return np.array([int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in sorted(ranks)])


def is_shared(folder):
    with Steps(folder, [*writing(4), "pause written", "close f", "pause closed"], ranks=4) as job:
        job.reach("written")
        before = bytes_read(job)
        job.go("written"), job.reach("closed")
        read = bytes_read(job) - before
        job.go("closed"), job.finish()
    require(len(read) == 4, "the ranks were not found")
    return not job.failures() and is_whole(folder, 4) and all(EACH <= it < 2 * EACH for it in read)


def survives(verb, at):
    folder = Folder(SHEAF_FORMAT="flat")
    job = take(folder, [*writing(2), "close f"], SHEAF_LOG="info", **fault(folder, f"{verb} */unsealed.*", at=at))
    return not job.failures() and is_whole(folder, 2) and "which another process may have open" in job.err()


wrong = ["the copy on a disk"] * (not is_shared(Folder(SHEAF_FORMAT="flat")))
# The first sync is of the empty image, and the next two are the ranks' own.
faults = [("write", 0), ("write", 5), ("write", 15), ("fsync", 1), ("fsync", 2)]
wrong += [f"a failure of {verb} {at}" for verb, at in faults if not survives(verb, at)]
with mounted("-t", "tmpfs", "-o", "size=90m", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat")
    wrong += ["the copy in memory"] * (not is_shared(folder))
    job = take(folder, [*writing(4, "wxyz"), "close f => close"], ranks=4)
    is_refused = len(job.of("close")) == 4 and all(job.of("close")) and job.process.returncode == 0
    wrong += ["a copy without room"] * (not is_refused or not is_whole(folder, 4))
verdict(not wrong, "; ".join(wrong) or "each rank copied its share, and no fault cost a byte")
