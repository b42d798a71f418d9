#!/usr/bin/python3
"""Promises 53 and 54. One rank of a job opens a file with MPI_MODE_RDWR, reads and closes. It never writes, and nothing crashes.
A model that opens the file meanwhile, and closes it later, is its only writer, so that close must succeed. And if the second job only reads
too, the file must keep its hard link. In the control the first job opens the file with MPI_MODE_RDONLY."""
from rig import *


def overlap(first_mode, second):
    where, gates = folder(rst=b"o" * 16), folder()
    if "write" not in second:
        os.link(where / "rst", where / "other")
    looker = Mpi("mpich", 2, where, f"0/open,0,self,{first_mode},rst 0/get,0,0,16 0/pause,{gates}/a 0/close,0")
    reaches(gates / "a")
    other = Mpi("mpich", 2, where, f"{second} 0/pause,{gates}/b close,0")
    reaches(gates / "b")
    (gates / "a").touch()
    require(looker.wait().is_clean, f"the job that reads: {looker}")
    (gates / "b").touch()
    return other.wait().errors, runs(where / "rst"), (where / "rst").stat().st_nlink


MODEL, LOOKER = "open,0,world,wc,rst resize,0,0 write,0,b,0,8", "0/open,0,self,w,rst 0/get,0,0,16"
RIGHT = [([], "b16", 1), ([], "o16", 2)]
require([overlap("r", MODEL), overlap("r", LOOKER)] == RIGHT, "a control went wrong")
found = [overlap("w", MODEL), overlap("w", LOOKER)]
verdict(found == RIGHT, f"(errors, bytes, names) beside a model is {found[0]}, and beside another job that reads {found[1]}")
