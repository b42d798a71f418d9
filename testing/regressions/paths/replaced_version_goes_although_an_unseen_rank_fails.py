#!/usr/bin/python3
"""Promise 144. One rank replaces a file by itself. The other lacks the layer, so nothing can show how it ends.
The job must end, and the replaced version must stay."""
from in_place import old_versions
from rig import Mpi, folder, require, runs, verdict

CASES = {
    "rank 0 lacks the layer": ("1", {"each": {0: {"LD_PRELOAD": ""}}}),
    "rank 1 lacks the layer": ("0", {"each": {1: {"LD_PRELOAD": ""}}}),
}
wrong = []
for flavour in "mpich", "ompio":
    for case, (rank, how) in CASES.items():
        where = folder(rst=b"o" * 16)
        job = Mpi(flavour, 2, where, f"{rank}/open,0,self,w,rst {rank}/put,0,a,0,8 {rank}/close,0 barrier", **how).wait(200)
        require(job.is_clean and runs(where / "rst") == "a8o8", f"{flavour}, {case}: {job}")
        if old_versions(where, "replaced") != ["o16"]:
            wrong.append(f"{flavour}, {case}: the version has gone")
verdict(not wrong, "; ".join(wrong) or "the version stayed")
