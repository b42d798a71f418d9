#!/usr/bin/python3
"""Promise 54: a close keeps the file's group. A job in a rootless container changes its user's own file under SHEAF_PATHS. That file has another group than
its directory passes on, and in the container both show as 65534. In the control the job has no such namespace."""
import sys

sys.dont_write_bytecode = True
from rootless import *

steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
OTHER_TEAM = TEAM + 1


def group_after(prefix):
    file = team_directory() / "f"
    file.parent.chmod(0o2770)
    file.write_bytes(bytes(100))
    os.chown(file, OWNER, OTHER_TEAM), file.chmod(0o660)
    said = run(*prefix, *MPIEXEC["mpich"], "-n", 1, "env", f"LD_PRELOAD={layer('mpich')}", steps, file, "open", "write:1:0:10", "close",
               SHEAF_PATHS=str(file.parent))
    require("close=0" in said and file.read_bytes() != bytes(100), said)
    return file.stat().st_gid


require(group_after(member(OWNER)) == OTHER_TEAM, "the control failed")
with container() as prefix:
    found = group_after(prefix)
verdict(found == OTHER_TEAM, f"the file had the group {OTHER_TEAM}, and now has {found}")
