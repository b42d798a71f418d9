#!/usr/bin/python3
"""CONTRACT, "a good end": a version that was kept for a doubt "goes at the next job's first commit, or for room". Each job of a chain saves
an HDF5 restart under a new name, in three opens, removes the one before, and ends well. Nothing of the removed files may pile up.
The control saves in one open."""
import os

from acts import Run
from steps import MiB, mounted, verdict

with mounted("-t", "tmpfs", "-o", "size=200m", "tmpfs") as disk:
    run, failed = Run("ordinary", place=disk, FIELD=MiB), []
    for n in range(1, 9):
        save = [f"h5save:rst{n}:a"] if os.environ.get("CONTROL") else [f"h5field:rst{n}:a:{field}" for field in range(3)]
        failed += [n] * ("field=failed" in run.job(*save, *[f"unlink:rst{n - 1}"] * (n > 1)))
    left = [file for file in disk.glob("sheaf-incomplete/rst*") if not file.name.startswith("rst8.")]
    verdict(not left and not failed, f"{len(left)} versions of removed files are left, and the saves of jobs {failed} have failed")
