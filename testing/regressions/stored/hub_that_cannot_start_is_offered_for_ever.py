#!/usr/bin/python3
"""Promises 13 and 61. Rank 0 has few descriptors to spare during its first open of a stored file, and has them all back afterwards.
A write at the shared pointer of another file must then work. The control has plenty."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/stored")
from steps import *

program = compiled(Path(__file__).resolve().parent / "few_descriptors.c", cc="mpicc.mpich")


def later_calls(free):
    with Launch(Folder(), [program, free], 2, "mpich") as job:
        require(job.ends(100) and job.out().split(), f"the job did not end well: {job.err()[-300:]}")
    return job.out().split()[1:3]


require(later_calls(100) == ["0", "0"], "the control failed")
wrong = {free: found for free in range(3, 9) if (found := later_calls(free)) != ["0", "0"]}
verdict(not wrong, f"free descriptors, with the classes of the later open and write: {wrong}")
