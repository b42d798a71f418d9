#!/usr/bin/python3
"""A close that fails leaves the previous file, and one that succeeds keeps its links. A job saves a file with two names, and the file system
fails four calls in a row on the file `.copy`, as in an outage of a second. In the control it fails one."""
from rig import *

OLD, NEW = f"o{2 * MiB}", f"a{2 * MiB}"


def wrong(verb, at, span):
    where, counter = folder(rst=b"o" * 2 * MiB), folder(count=bytes(8))
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,{2 * MiB} close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
              SHIM_COUNT=counter / "count", SHIM_MATCH=f"{verb} *.copy", SHIM_AT=at, SHIM_SPAN=span).wait()
    require(job.outcomes("close"), f"the job: {job}")
    found = [runs(where / name) for name in ["rst", "latest"]]
    return found != [NEW if job.is_clean else OLD] * 2 and f"the close gave {job.outcomes('close')}, and the names have {found}"


require(not wrong("write", 0, 1), "the control went wrong")
found = wrong("write", 1, 4)
verdict(not found, found or "the names agree with the close")
