#!/usr/bin/python3
"""Promises 2 and 12: a failed attempt never becomes visible. Every sync of the file's folder fails, so the close fails after its
rename. The name must lead to the previous file, or to none, and what was written must stay in sight."""
from rig import *

wrong = []
for old in [{"rst": b"o" * 4096}, {}]:
    top, counter = folder(), folder(count=bytes(8))
    where = folder(**old).rename(top / "run")
    before = runs(where / "rst")
    job = Mpi("mpich", 2, where, "open,0,world,wc,rst write,0,a,0,2048 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=top,
              SHIM_COUNT=counter / "count", SHIM_MATCH="fsync /run", SHIM_AT=0, SHIM_SPAN=1000).wait()
    require(job.outcomes("close") == ["ERR_IO"] * 2, f"the close did not fail: {job}")
    drafts = [runs(draft) for draft in where.glob("sheaf-incomplete/rst.*")]
    if (runs(where / "rst"), drafts) != (before, ["a4096"]):
        wrong.append(f"the file was {before} and is {runs(where / 'rst')}; drafts: {drafts}")
verdict(not wrong, "; ".join(wrong) or "the failed closes left the name as it was")
