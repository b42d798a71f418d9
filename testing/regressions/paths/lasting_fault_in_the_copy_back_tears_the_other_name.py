#!/usr/bin/python3
"""A close that fails leaves the previous file, and one that succeeds keeps its links. A job saves a file with two names. After the first
megabyte, the file system fails every write to the file `.copy`."""
from rig import *

OLD, NEW = f"o{2 * MiB}", f"a{2 * MiB}"

where, counter = folder(rst=b"o" * 2 * MiB), folder(count=bytes(8))
os.link(where / "rst", where / "latest")
job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,{2 * MiB} close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=where,
          SHIM_COUNT=counter / "count", SHIM_MATCH="write *.copy", SHIM_AT=1, SHIM_SPAN=10**6).wait(200)
require(job.outcomes("close"), f"the job: {job}")
found = [runs(where / name) for name in ["rst", "latest"]]
verdict(found == [NEW if job.is_clean else OLD] * 2, f"the close gave {job.outcomes('close')}, and the names have {found}")
