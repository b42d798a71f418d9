#!/usr/bin/python3
"""One rank of a job that has a descriptor of a file opens it for writing, and writes nothing. It closes it while another job has it open, before or after
that job's write. Nobody else has changed the file, so that job's close must succeed."""
from rig import *

wrong = []
for steps in ["{pause} write,0,a,0,2", "write,0,a,0,2 {pause}"]:
    where, gates = folder(rst=b"o" * 8), folder()
    idle = Mpi("mpich", 2, where, f"1/fopen,0,rst barrier 0/open,0,self,w,rst 0/pause,{gates}/idle 0/close,0")
    reaches(gates / "idle")
    saver = Mpi("mpich", 2, where, f"open,0,world,w,rst {steps.format(pause=f'barrier pause,{gates}/saver')} close,0")
    reaches(gates / "saver")
    for name, job in [("idle", idle), ("saver", saver)]:
        (gates / name).touch()
        job.wait()
    if not (idle.is_clean and saver.is_clean and runs(where / "rst") == "a4o4" and os.listdir(where) == ["rst"]):
        wrong.append(f"the save: {saver}, the file is {runs(where / 'rst')}, the folder has {os.listdir(where)}")
verdict(not wrong, "; ".join(wrong) or "both were saved")
