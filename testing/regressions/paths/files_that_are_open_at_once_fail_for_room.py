#!/usr/bin/python3
"""Promise 13. On a disk of 21 MiB, three files of 4 MiB are open at once and are rewritten, in either order."""
from rig import *

NAMES = ["ocean", "ice", "air"]
wrong = []
for order in [[0, 1, 2], [2, 1, 0]]:
    steps = [f"open,{h},world,w,{name}" for h, name in enumerate(NAMES)]
    steps += [f"write,{h},a,0,{2 * MiB}" for h in order] + [f"close,{h}" for h in order]
    where = small_disk("21m")
    for name in NAMES:
        (where / name).write_bytes(b"o" * 4 * MiB)
    job = Mpi("mpich", 2, where, " ".join(steps)).wait()
    if not job.is_clean or any(runs(where / name) != f"a{4 * MiB}" for name in NAMES) or "2 files committed" not in job.err:
        wrong.append(f"{order}: {job}, and it said {job.notices[-1:]}")
verdict(not wrong, "; ".join(wrong) or "all were saved, and the two that fit were protected")
