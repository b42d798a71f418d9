#!/usr/bin/python3
"""The close replaces the file at one stroke, and a program that has the old one open keeps it. A job in a rootless container saves its user's own file, which has one
name and the group that its team's directory passes on. Another program has read the first half of the file before, and reads the second afterwards.
In the control the job has no such namespace."""
import sys

sys.dont_write_bytecode = True
from rootless import *

steps = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich")


def halves(prefix):
    file = team_directory() / "f"
    file.parent.chmod(0o2770)
    file.write_bytes(b"o" * 8)
    os.chown(file, OWNER, TEAM), file.chmod(0o660)
    with open(file, "rb", buffering=0) as reader:
        first = reader.read(4)
        said = run(*prefix, *MPIEXEC["mpich"], "-n", 1, "env", f"LD_PRELOAD={layer('mpich')}", steps, file, "open", f"write:{ord('n')}:0:8", "close",
                   SHEAF_PATHS=str(file.parent))
        require("close=0" in said and file.read_bytes() == b"n" * 8, said)
        return (first + reader.read(4)).decode()


require(halves(member(OWNER)) == "o" * 8, "the control failed")
with container() as prefix:
    found = halves(prefix)
verdict(found == "o" * 8, f"the reader got {found}")
