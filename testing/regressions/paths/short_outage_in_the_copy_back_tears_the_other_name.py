#!/usr/bin/python3
"""A close waits 20 s for a fault to pass before it gives up a file's other hard links. A job saves a file with two names. In the middle of the
copy back the file system is out for 10 ms, and fails fstat as well as writes. There is no rival. In the control it fails only the writes."""
from rig import *

SIZE = 2 * MiB


def outcome(**env):
    where = folder(rst=b"o" * SIZE)
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,{SIZE} close,0", preload=[shim(HERE / "short_outage.c")], **env).wait(100)
    require("tripped" in job.err, f"no write failed: {job}")
    return job.outcomes("close"), runs(where / "rst"), runs(where / "latest"), (where / "rst").stat().st_nlink


WHOLE = (["ok"], f"a{SIZE}", f"a{SIZE}", 2)
require(outcome(STAT_WORKS=1) == WHOLE, "the control went wrong")
found = outcome()
verdict(found == WHOLE, f"the close, the two names, and the links: {found}")
