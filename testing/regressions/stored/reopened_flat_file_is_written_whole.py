#!/usr/bin/python3
"""Promises 10 and 34: a model reopens a flat file for each record. Where files can share blocks, a close takes room for little more than
what has changed. Every version still has just its own bytes, and rot in shared blocks is not inherited."""
import os
import re

from steps import SCRATCH, Folder, MiB, mounted, require, run, take, verdict

FIRST, RECORD = 48 * MiB, MiB + 100


def update(folder, steps, ranks):
    job = take(folder, ["open f world new sheaf:f", *steps, "close f"], ranks=ranks)
    require(job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    return not job.failures()


def used(place):
    os.sync()
    found = os.statvfs(place)
    return (found.f_blocks - found.f_bfree) * found.f_frsize


def rot(disk, mark):
    """Changes the disk beneath the file system, wherever it has the `mark`."""
    with open(disk, "r+b") as file:
        places = [found.start() for found in re.finditer(mark, file.read())]
        require(places, "the disk does not have the mark")
        for place in places:
            file.seek(place), file.write(b"R")


disk, wrong = SCRATCH / "disk", []
run("truncate", "-s", "500M", disk)
run("mkfs.xfs", "-q", "-m", "reflink=1", disk)
with mounted("-o", "loop", disk) as place:
    folder = Folder(place, SHEAF_FORMAT="flat", SHEAF_UPDATES="f", SHEAF_KEEP="8")
    marked = ["0: write f 20000000 9 q", "0: write f 20000009 9 z"]
    require(update(folder, [f"write_all f 0+ {FIRST // 2} a", "sync f", *marked], 2), "the first close failed")
    expected = bytearray(b"a" * FIRST)
    expected[20000000:20000018] = b"q" * 9 + b"z" * 9
    before, versions = used(place), [(open(place / "f", "rb"), bytes(expected))]
    for letter, ranks in zip("bcd", [1, 2, 4], strict=True):
        steps = [f"0: write f 4 4 {letter}", f"0: write f 30000000 1 {letter}", f"0: write f {len(expected)} {RECORD} {letter}"]
        require(update(folder, steps, ranks), "a close failed")
        expected[4:8], expected[30000000:30000001] = letter.encode() * 4, letter.encode()
        expected += letter.encode() * RECORD
        versions.append((open(place / "f", "rb"), bytes(expected)))
    grown = used(place) - before
    wrong += [f"three records took {grown // MiB} MiB"] * (grown > FIRST // 2)
    wrong += ["a version has other bytes"] * any(file.read() != its for file, its in versions)
    wrong += ["verify fails"] * (folder.sheaf("verify", "f").returncode != 0)

    # The page cache has the good bytes.
    rot(disk, b"q" * 9 + b"z" * 9)
    if update(folder, ["0: write f 4 4 e"], 2):
        expected[4:8] = b"eeee"
        is_right = folder.sheaf("export", "f", SCRATCH / "out").returncode == 0 and (SCRATCH / "out").read_bytes() == expected
        wrong += ["a close has inherited rot"] * (not is_right)
verdict(not wrong, "; ".join(wrong) or f"three records took {grown // MiB} MiB")
