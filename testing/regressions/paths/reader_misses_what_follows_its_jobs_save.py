#!/usr/bin/python3
"""Promise 50. A job saves a file with two names, and still has a handle that only reads. It then changes the file in other ways.
Each read, each size and both names must be as without the layer, in every MPI."""
from concurrent.futures import ThreadPoolExecutor

from rig import *

OPENS = "open,0,world,w,rst open,1,world,r,rst"
SAVE = "write,0,a,0,4 close,0 get,1,0,16"
BY_DESCRIPTOR = "barrier 0/fopen,0,rst 0/fput,0,h,14,4 0/fclose,0 barrier size,1 getall,1,0,18"
BY_MPI = "open,2,world,w,{} write,2,b,4,2 sync,2 barrier get,1,0,16 barrier close,2 getall,1,0,16"
CASES = {
    "a descriptor, then MPI": f"{SAVE} {BY_DESCRIPTOR} {BY_MPI.format('rst')}",
    "MPI, then a descriptor": f"{SAVE} {BY_MPI.format('rst')} {BY_DESCRIPTOR}",
    "the other name": f"{SAVE} {BY_DESCRIPTOR} {BY_MPI.format('latest')}",
    "a writer that writes nothing": f"{SAVE} open,2,world,w,rst close,2 {BY_DESCRIPTOR}",
    "a new name": f"{SAVE} barrier 0/sh,mv${{IFS}}rst${{IFS}}moved barrier {BY_MPI.format('moved')}",
    "no save at all": f"close,0 {BY_DESCRIPTOR} {BY_MPI.format('rst')}",
}


def outcome(flavour, steps, sheaf):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    job = Mpi(flavour, 2, where, f"{OPENS} {steps} close,1", sheaf).wait(200)
    return job.is_clean, job.lines, {name: (where / name).is_file() and runs(where / name) for name in listing(where, marks=True)}


def wrong(flavour):
    both = {case: (outcome(flavour, steps, True), outcome(flavour, steps, False)) for case, steps in CASES.items()}
    require(all(plain[0] for _, plain in both.values()), f"{flavour} alone went wrong")
    return [f"{flavour}, {case}: {found}, and not {plain}" for case, (found, plain) in both.items() if found != plain]


for flavour in FLAVOURS:
    program(flavour, "steps.c")
with ThreadPoolExecutor(3) as pool:
    found = sum(pool.map(wrong, FLAVOURS), [])
verdict(not found, "\n".join(found) or "the reader saw every change")
