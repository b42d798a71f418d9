#!/usr/bin/python3
"""A limit of promise 54: a close keeps the file's rights as far as its job can see them.
A job in a rootless container changes its user's own file under SHEAF_PATHS. That file has another group than
its directory passes on, and in the container both show as 65534. The file must keep its owner and its mode, and have one of those groups.
In the control the job has no such namespace."""
import sys

sys.dont_write_bytecode = True
from rootless import *

steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")
OTHER_TEAM = TEAM + 1


def rights_after(prefix):
    file = team_directory() / "f"
    file.parent.chmod(0o2770)
    file.write_bytes(bytes(100))
    os.chown(file, OWNER, OTHER_TEAM), file.chmod(0o660)
    said = run(*prefix, *MPIEXEC["mpich"], "-n", 1, "env", f"LD_PRELOAD={layer('mpich')}", steps, file, "open", "write:1:0:10", "close",
               SHEAF_PATHS=str(file.parent))
    require("close=0" in said and file.read_bytes() != bytes(100), said)
    return file.stat().st_uid, file.stat().st_gid, file.stat().st_mode & 0o7777


require(rights_after(member(OWNER)) == (OWNER, OTHER_TEAM, 0o660), "the control failed")
with container() as prefix:
    found = rights_after(prefix)
verdict(found in [(OWNER, group, 0o660) for group in (TEAM, OTHER_TEAM)], f"the file's owner, group and mode are {found}")
