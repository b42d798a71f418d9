#!/usr/bin/python3
"""docs/python.md: "With an empty list a rank omits the array". A model has a list of patches for each level of refinement, and no rank has
one on the finest level yet. Its save succeeds, and a resume with the same arrays is refused. On one rank the save is refused too.
82c256a9 did both. CONTROL=1 gives rank 0 a patch."""
import os

from common import python_with_sheaf
from kit import RELEASE, Folder, run, verdict

PROGRAM = """
import os, numpy, sheaf
with sheaf.Job.join() as job:
    patches = [sheaf.Block(numpy.ones(4), (4,), (0,))] if os.environ.get("CONTROL") and job.rank == 0 else []
    arrays = {"level0": [sheaf.Block(numpy.ones(4), (8,), (4 * job.rank,))], "level1": patches}
    job.save("f", 1, arrays)
    try:
        outcome = job.resume("f", arrays)
    except sheaf.Invalid as error:
        outcome = error
    if job.rank == 0:
        print(outcome)
"""
env = Folder().env | {"CONTROL": os.environ.get("CONTROL", "")}
outcome = run(RELEASE / "sheaf", "run", "-n", 2, "--", *python_with_sheaf(), "-c", PROGRAM, **env).strip()
verdict(outcome == "1", f"after a save that succeeded, the resume gives: {outcome}")
