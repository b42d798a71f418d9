#!/usr/bin/python3
"""Promises 50 and 54: a close keeps the file's owner and group. A job changes a colleague's file under SHEAF_PATHS, as root of a user namespace that also
maps 65,536 subordinate ids, as rootless Podman and Docker do. In the control the job has no such namespace."""
import sys

sys.dont_write_bytecode = True
from rootless import *

steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")


def owner_after(prefix):
    file = team_directory() / "f"
    file.write_bytes(bytes(100))
    os.chown(file, COLLEAGUE, TEAM), file.chmod(0o660)
    said = run(*prefix, *MPIEXEC["mpich"], "-n", 1, "env", f"LD_PRELOAD={layer('mpich')}", steps, file, "open", "write:1:0:10", "close",
               SHEAF_PATHS=str(file.parent))
    require("close=0" in said, said)
    return file.stat().st_uid, file.stat().st_gid


require(owner_after(member(OWNER)) == (COLLEAGUE, TEAM), "the control failed")
with container() as prefix:
    found = owner_after(prefix)
verdict(found == (COLLEAGUE, TEAM), f"a file of mode 660 had the owner and the group {(COLLEAGUE, TEAM)}, and now has {found}")
