#!/usr/bin/python3
"""Rows 27 and 140: ranks hold a collective write, and one of them reads it while a rank briefly lacks memory or descriptors. The read may
fail, but no byte has been lost by that. So once the lack is over, the same read must find the write, and the close must commit it."""
from concurrent.futures import ThreadPoolExecutor

from steps import Folder, exported, require, take, verdict

EACH = 400_000
WHOLE = f"a*{2 * EACH}"
LACKS = {
    "the holder has no memory": ("1: tighten", "1: loosen"),
    "the reader has no descriptors": ("0: hoard", "0: release"),
}


def outcome(begin, end):
    folder, read = Folder(), f"0: read f 0 {2 * EACH}"
    steps = ["open f world new sheaf:f", f"write_all f 0+ {EACH} a", begin, "meet", read, "meet", end, "meet"]
    job = take(folder, [*steps, f"{read} => again", "close f => close"], mpi="mpich")
    return job.of("again", "found"), job.of("close"), exported(folder, "f")


GOOD = ([WHOLE], [0, 0], WHOLE)
require(outcome("meet", "meet") == GOOD, "the control went wrong")
with ThreadPoolExecutor() as pool:
    found = dict(zip(LACKS, pool.map(lambda lack: outcome(*lack), LACKS.values()), strict=True))
lost = [lack for lack, it in found.items() if it != GOOD]
verdict(not lost, f"the save is lost when {' and when '.join(lost)}" if lost else "a failed read has cost no write")
