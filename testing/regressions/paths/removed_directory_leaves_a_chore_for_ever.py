#!/usr/bin/python3
"""Promise 50. A program removes its scratch directory before it closes the file in it, 30 times. That must not leave threads or descriptors."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *

TIMES = 30


def case(removes_first, limits=None):
    """The job's threads and descriptors, once they are below the limits or have had time to get there."""
    where, gate = small_disk("8m"), folder() / "gate"
    ending = ["sh,rm -rf tmp", "close,0"] if removes_first else ["close,0", "sh,rm -rf tmp"]
    steps = ["sh,mkdir tmp", "open,0,self,wc,tmp/s", "put,0,a,0,1", *ending] * TIMES
    job = Mpi("mpich", 1, where, [program("mpich", "steps.c"), *steps, f"sh,echo $PPID >{gate}.pid", f"pause,{gate}"])
    reaches(gate)
    pid = int(Path(f"{gate}.pid").read_text())
    count = lambda: [len(os.listdir(f"/proc/{pid}/{what}")) for what in ("task", "fd")]
    if limits:
        eventually(lambda: is_below(count(), limits), 30)
    counts = count()
    gate.touch()
    job.wait()
    return counts


def is_below(counts, limits):
    return all(it < limit for it, limit in zip(counts, limits))


control = case(False)
limits = [usual + 5 for usual in control]
found = case(True, limits)
verdict(is_below(found, limits), f"threads and descriptors: {found}, and {control} if it closes first")
