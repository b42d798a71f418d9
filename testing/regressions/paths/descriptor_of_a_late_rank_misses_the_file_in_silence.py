#!/usr/bin/python3
"""Promise 13. Rank 0 has a descriptor of a file, and opens the file apart from rank 1. There are no leases, as on Lustre.
Either all is as without the layer, or a call fails. None may fail if rank 0 comes first, or the program has removed
the descriptor's file or closed it in time."""
import itertools
from concurrent.futures import ThreadPoolExecutor

from rig import HERE, Mpi, folder, listing, program, require, runs, shim, verdict

BEGIN = "1/open,0,self,wc,rst 1/put,0,a,0,4"
SAVE = f"{BEGIN} 1/close,0 barrier"
LATE = "0/open,0,self,w,rst"
PUT = "0/fput,1,d,8,4"
# Each save writes all of a new file. In the other cases one leaves old bytes, which marks the file.
ALL_CLEAN = f"1/delete,rst {SAVE} {SAVE} {SAVE} {LATE} {PUT} 0/close,0"
# Its last close writes less than the one before, so the replaced version stays until the next commit.
SHORTER_CLOSE = f"{SAVE} open,0,world,w,rst {PUT} close,0"
MAY_FAIL = [
    f"{BEGIN} barrier {LATE} barrier 1/close,0 barrier {PUT} 0/close,0",
    f"{BEGIN} barrier {LATE} barrier close,0 barrier {PUT}",
    f"{BEGIN} barrier 0/open,0,self,r,rst barrier close,0 barrier 0/fget,1,0,8",
    f"{SAVE} {LATE} {PUT} 0/close,0",
    SHORTER_CLOSE,
    f"{SAVE} {PUT} 0/fclose,1 {LATE} 0/close,0",
    f"{SAVE} {SAVE} {SAVE} {LATE} {PUT} 0/close,0",
    f"{SAVE} " * 20 + f"{LATE} {PUT} 0/close,0",
]
MUST_WORK = [
    f"{LATE} 0/close,0 barrier {SAVE} {PUT}",
    f"open,0,world,w,rst close,0 barrier {SAVE} {PUT}",
    # The second save is in place, and its copy may get the number of the inode that the first has replaced.
    f"0/fclose,1 barrier {BEGIN} 1/open,2,self,r,rst 1/close,0 {SAVE} 1/close,2 {SAVE}",
    f"0/fclose,1 barrier {SAVE} {SAVE} 0/fopen,1,rst {LATE} {PUT} 0/close,0",
    f"{SAVE} 0/fclose,1 {LATE} 0/put,0,b,4,4 0/close,0",
    ALL_CLEAN,
    f"{SAVE} 1/delete,rst {SAVE} {LATE} {PUT} 0/close,0",
]
NO_LEASES = shim(HERE / "no_leases.c")
MPIS = ["mpich", "ompio"]


def problem(flavour: str, steps: str) -> str | None:
    outcomes, kept = [], [".replaced"] if steps == SHORTER_CLOSE else []
    for sheaf in [False, True]:
        where = folder(rst=b"o" * 16)
        job = Mpi(flavour, 2, where, f"0/fopen,1,rst barrier {steps}", sheaf, preload=[NO_LEASES]).wait(300)
        require(not job.hung and (sheaf or job.is_clean), f"{steps}: {job}")
        outcomes.append((job.is_clean, job.outcomes("fget"), runs(where / "rst"), listing(where, *kept, marks=steps != ALL_CLEAN)))
    is_refused = "ERR_FILE_IN_USE" in job.outcomes("open") and "Close that descriptor" in job.err and runs(where / "rst") == "a4o12"
    if outcomes[0] == outcomes[1] or (is_refused and steps in MAY_FAIL):
        return None
    return f"{flavour}, {steps[-120:]}: {outcomes[1]}, and not {outcomes[0]}"


for flavour in MPIS:
    program(flavour, "steps.c")
with ThreadPoolExecutor(3) as pool:
    wrong = list(filter(None, pool.map(lambda case: problem(*case), itertools.product(MPIS, MAY_FAIL + MUST_WORK))))
verdict(not wrong, "\n".join(wrong) or "no descriptor missed the file in silence")
