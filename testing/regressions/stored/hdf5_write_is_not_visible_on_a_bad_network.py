#!/usr/bin/python3
"""Promises 24 and 89. As `hdf5_write_that_has_returned_is_not_visible`, while the connections between the ranks are reset over and over,
and for ranks whose hubs cannot listen. Argument: another seed."""
import sys
from pathlib import Path

from steps import (
    HERE, Folder, Launch, attempt, descendants, eventually, hdf5_program, read_or_empty, require, require_root, run, shim, verdict,
)

require_root("reset connections")
SEED = int(sys.argv[1]) if sys.argv[1:] else 1
program = hdf5_program("hdf5_turns.c")


def is_right(job):
    return job.ends(300) and job.process.returncode == 0 and "right" in job.out()


def reset_connections(job):
    """Resets those that lead from one rank to another, and says how many they were."""
    ranks = [pid for pid in descendants(job.process.pid) if read_or_empty(Path(f"/proc/{pid}/comm")).startswith("hdf5_turns")]
    ends = {tuple(line.split()[3:5]) for line in run("ss", "-tnpH").splitlines() if any(f"pid={pid}," in line for pid in ranks)}
    between = [(own, other) for own, other in ends if (other, own) in ends and own < other]
    for own, other in between:
        attempt("ss", "-K", "-t", "src", own, "dst", other)
    return len(between)


with Launch(Folder(), [program, "sheaf:f.h5", SEED, 20000, "multiple"], 4) as job:
    require(eventually(lambda: "open" in job.out(), 100), f"the file was not opened: {job.err()[-300:]}")
    resets = 0
    while job.process.poll() is None and resets < 200:
        resets += reset_connections(job)
    if not is_right(job):
        verdict(False, f"after {resets} resets: {job.err()[-400:]}")
require(resets, "no connection was reset")

deaf = shim(HERE / "no_listening.c")
with Launch(Folder(), [program, "sheaf:f.h5", SEED, 150, "single"], 3, preload=[deaf]) as job:
    if not is_right(job):
        verdict(False, f"without connections: {job.err()[-400:]}")
    require("will be slow" in job.err(), "the ranks could connect")
verdict(True, f"all reads were right, after {resets} resets and without connections")
