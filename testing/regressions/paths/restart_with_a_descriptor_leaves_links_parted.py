#!/usr/bin/python3
"""Promise 13. A job updates a file that has a second hard link, and is killed. The restart has a descriptor of the file as it saves it."""
from rig import *

where = folder(rst=b"o" * 16)
os.link(where / "rst", where / "latest")
for steps in ["put,0,x,0,8 crash", "put,0,a,0,16 close,0 fput,0,b,0,4"]:
    job = Mpi("mpich", 1, where, f"fopen,0,rst open,0,world,w,rst {steps}").wait()
require(job.is_clean, f"the restart: {job}")
found = [runs(where / name) for name in ["rst", "latest"]]
verdict(found == ["b4a12"] * 2, f"the names have {found}")
