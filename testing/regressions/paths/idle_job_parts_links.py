#!/usr/bin/python3
"""A close keeps a file's links. One rank of a job opens a file with two names for writing, and writes nothing. Meanwhile
another job opens it. The first closes, and the second saves: both names must have the new bytes."""
from rig import *

wrong = []
for opener in ["open,0,world", "0/open,0,self"]:
    where, gates = folder(rst=b"o" * 8), folder()
    os.link(where / "rst", where / "latest")
    idle = Mpi("mpich", 2, where, f"0/open,0,self,w,rst 0/pause,{gates}/idle 0/close,0")
    reaches(gates / "idle")
    saver = Mpi("mpich", 2, where, f"{opener},w,rst 0/pause,{gates}/saver 0/put,0,a,0,4 close,0")
    reaches(gates / "saver")
    for name, job in [("idle", idle), ("saver", saver)]:
        (gates / name).touch()
        job.wait()
    found = [runs(where / name) for name in ["rst", "latest"]]
    if not saver.is_clean or found != ["a4o4"] * 2:
        wrong.append(f"{opener}: {saver}, and the names have {found}")
verdict(not wrong, "; ".join(wrong) or "both names have the new bytes")
