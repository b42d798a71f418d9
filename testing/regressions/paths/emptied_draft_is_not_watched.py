#!/usr/bin/python3
"""Promise 12: a draft that lacks a write is never committed. At the open, a rank cannot find out which inode its draft is, so it cannot
notice failed writes. The program empties the file, and a nonblocking write finds no room, of which MPICH says nothing. The close must fail."""
from rig import *


def run_with_fault(at):
    where = small_disk("1m")
    (where / "rst").write_bytes(b"o" * 4096)
    steps = f"open,0,world,w,rst resize,0,0 iput,0,a,0,{2 * MiB} wait close,0"
    job = Mpi("mpich", 1, where, steps, preload=[shim(HERE / "blind.c")], BLIND_AT=at).wait()
    return job.outcomes("close"), runs(where / "rst"), job.err.count("look\n")


closed, content, looks = run_with_fault(1000)
require(looks and closed != ["ok"] and content == "o4096", f"after {looks} looks, the control gave {closed}, and left {content}")
found = {at: run_with_fault(at)[:2] for at in range(looks)}
wrong = {at: content for at, (closed, content) in found.items() if closed == ["ok"]}
verdict(not wrong, f"closes that succeeded without a write, by the look that failed: {wrong}")
