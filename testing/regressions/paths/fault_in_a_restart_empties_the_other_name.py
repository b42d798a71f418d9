#!/usr/bin/python3
"""Promise 13. A job dies with a file open that has a second hard link, before it has written. Both names have the previous
version. In the restart one write fails, once. Every call succeeds, so the other name must have one version or the other."""
from rig import *

wrong = []
for flavour in ["mpich", "ompio"]:
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    Mpi(flavour, 1, where, "fopen,0,rst open,0,world,w,rst crash").wait()
    require(runs(where / "latest") == "o16", "the crash has changed the other name")
    count = folder(n=bytes(8)) / "n"
    job = Mpi(flavour, 1, where, "open,0,world,w,rst put,0,a,0,16 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_COUNT=count,
              SHIM_PREFIX=where, SHIM_MATCH="write *rst.*(deleted)", SHIM_AT=0).wait()
    if job.is_clean and runs(where / "latest") not in ["o16", "a16"]:
        wrong.append(f"{flavour}: all calls succeeded, and the other name has {runs(where / 'latest')}")
verdict(not wrong, "; ".join(wrong) or "the other name has a whole version")
