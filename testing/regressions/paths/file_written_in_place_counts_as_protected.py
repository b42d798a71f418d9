#!/usr/bin/python3
"""Promise 13: where the layer cannot protect a file, it says so once. Like ABINIT, a job opens a second handle for each part of its
file. The first close commits, and what follows is written in place. In the control all is written before the first close."""
from rig import *

PART = "open,1,self,w,rst put,1,b,{},8 close,1 barrier"
START = "open,0,world,w,rst write,0,a,0,8"
LATE = "open,0,self,w,rst put,0,a,0,8 barrier 0/close,0 barrier 1/put,0,b,4096,8 1/close,0"
CASES = [
    ("parts", f"{START} {PART.format(100)} {PART.format(200)} write,0,c,300,8 close,0", 1, "0 files committed, 1 left"),
    ("killed", f"{START} {PART.format(100)} write,0,c,300,8 barrier crash", 1, ""),
    ("another rank's close", f"open,9,world,r,rst close,9 {LATE}", 1, "0 files committed, 1 left"),
    ("control", "open,9,world,r,rst close,9 open,0,self,w,rst put,0,a,0,8 barrier close,0", 0, "1 file committed, 0 left"),
]
wrong = []
for case, steps, notices, counts in CASES:
    job = Mpi("mpich", 2, folder(rst=b"o" * 4096), steps).wait()
    require(not job.hung and not job.errors, f"{case}: {job}")
    if sum("in place" in line for line in job.notices) != notices or counts not in job.err:
        wrong.append(f"{case}: {job.notices}")
verdict(not wrong, "; ".join(wrong) or "each job that wrote in place was told once")
