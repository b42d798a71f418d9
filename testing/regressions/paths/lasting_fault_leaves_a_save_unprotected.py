#!/usr/bin/python3
"""Promise 12. One kind of the layer's own calls fails with EIO for as long as the job runs, while the file itself can be written. The job
opens the file, writes if it can, and dies. A fault is no reason to write without protection, so the previous file must be whole."""
from rig import KIT, Mpi, folder, require, runs, shim, verdict

wrong = []
for calls in ["open *.new", "rename *.record", "open /."]:
    where, count = folder(rst=b"o" * 16), folder(n=bytes(8)) / "n"
    job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,x,0,8 crash", preload=[shim(KIT / "fs_shim.c")], SHIM_COUNT=count,
              SHIM_PREFIX=where, SHIM_MATCH=calls, SHIM_AT=0, SHIM_SPAN=10**6).wait(100)
    require(any(count.read_bytes()) and job.outcomes("open"), f"{calls}: no call failed, or {job}")
    if runs(where / "rst") != "o16":
        wrong.append(f"{calls}: the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the previous file stayed whole")
