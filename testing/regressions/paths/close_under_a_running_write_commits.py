#!/usr/bin/python3
"""docs/paths.md: "A draft that lacks a write is never committed." A program closes its file without waiting for a nonblocking write,
which is its mistake. The close must fail, or the file be whole. Another handle's write that is under way is no mistake."""
from rig import *

SIZE = 256 * MiB
wrong = []
for flavour in ["mpich", "ompio"]:
    where = folder(rst=b"o" * 4096)
    steps = f"open,0,world,w,rst resize,0,0 iput,0,a,0,{SIZE} iput,0,b,{SIZE},8 close,0 crash"
    job = Mpi(flavour, 1, where, steps).wait()
    require(job.outcomes("close"), f"{flavour}: {job}")
    if runs(where / "rst") != (f"a{SIZE}b8" if job.outcomes("close") == ["ok"] else "o4096"):
        wrong.append(f"{flavour}: the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')}")
    (where / "rst").unlink()

    steps = "open,0,self,wc,rst open,1,self,w,rst iput,0,a,0,8 wait iput,1,b,8,8 close,0 wait close,1"
    job = Mpi(flavour, 1, where, steps).wait()
    if not job.is_clean or runs(where / "rst") != "a8b8":
        wrong.append(f"{flavour}, beside another handle's write: {job}, and the file is {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "each close failed, or committed all")
