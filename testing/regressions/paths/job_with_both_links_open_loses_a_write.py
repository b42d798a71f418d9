#!/usr/bin/python3
"""Promise 13. A job has a file open by both of its hard links at once, in several ways. Each handle must read what the other has
written, and both names must end with all of it, as under MPI alone. The second name is in SHEAF_PATHS, or is not.
Earlier builds pass too: it guards what the fix of journal/bugs/paths-crash-parts-links.md could break."""
from rig import *

FIRST, SECOND = "open,0,world,w,rst", "open,1,world,w,other/latest"
USE = "0/put,0,a,0,4 1/put,1,b,4,4 barrier 1/get,1,0,8 barrier"
CASES = [
    f"{FIRST} {SECOND} {USE} close,0 close,1",
    f"{SECOND} {FIRST} {USE} close,0 close,1",
    f"{FIRST} 1/open,1,self,w,other/latest {USE} 1/close,1 barrier close,0",
    # Rank 0 has no handle left when it opens the second name.
    f"{FIRST} 1/open,2,self,w,rst close,0 0/open,1,self,w,other/latest 0/put,1,a,0,4 0/close,1 barrier 1/put,2,b,4,4 1/get,2,0,8 1/close,2",
]
wrong = []
for steps, (flavour, is_covered) in itertools.product(CASES, [("mpich", False), ("ompio", True)]):
    where = folder(rst=b"o" * 16)
    (where / "other").mkdir()
    os.link(where / "rst", where / "other/latest")
    job = Mpi(flavour, 2, where, steps, paths=where if is_covered else where / "rst").wait()
    found = (job.outcomes("get"), runs(where / "rst"), (where / "rst").samefile(where / "other/latest"), listing(where, marks=True))
    if not job.is_clean or found != (["=a4b4"], "a4b4o8", True, ["other", "rst"]):
        wrong.append(f"{flavour}, {steps}: {job}, {found}")
verdict(not wrong, "; ".join(wrong) or "both names were one file")
