#!/usr/bin/python3
"""Promises 47, 48 and 53, under load. Six jobs at a time save one file, each into two cells of its own. Some rename it and some write in
place, and a third die between their two writes. The copy is moved back after each round. The file must then have the cells of just those
whose close succeeded."""
import random

from in_place import linked, move_copy_back, old_versions
from rig import Mpi, folder, reaches, require, verdict

ROUNDS, JOBS = 15, 6
CELLS = ROUNDS * JOBS
OPENS = ["open,0,world,w,rst", "0/open,0,self,w,rst", "1/open,1,self,r,rst barrier 0/open,0,self,w,rst", "0/fopen,1,rst open,0,world,w,rst"]
draw = random.Random(1)
wrong = []
for where in [folder(rst=b"o" * 2 * CELLS), linked(b"o" * 2 * CELLS)]:
    due = bytearray(b"o" * CELLS)
    for first in range(0, CELLS, JOBS):
        jobs, gates = {}, folder()
        for cell in range(first, first + JOBS):
            middle = "barrier crash" if draw.randrange(3) == 0 else ""
            steps = f"pause,{gates}/{cell} sleep,{draw.randrange(150)} {draw.choice(OPENS)} "
            steps += f"0/put,0,x,{cell},1 {middle} 0/put,0,x,{CELLS + cell},1 close,0"
            jobs[cell] = Mpi("mpich", 2, where, steps)
        for cell in jobs:
            reaches(gates / str(cell))
        for cell in jobs:
            (gates / str(cell)).touch()
        for cell, job in jobs.items():
            if job.wait(200).hung:
                wrong.append(f"job {cell} hung")
            if (0, "close", "ok") in job.lines:
                due[cell] = ord("x")
        if old_versions(where):
            move_copy_back(where)
        if (where / "rst").read_bytes() != due * 2:
            wrong.append(f"the file has {(where / 'rst').read_bytes()}, and not {bytes(due)} twice")
            break
    require(b"x" in due, "no close succeeded")
verdict(not wrong, "; ".join(wrong) or "the file had just the saves that succeeded")
