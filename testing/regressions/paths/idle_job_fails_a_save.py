#!/usr/bin/python3
"""One rank of a job opens a file for writing, and writes nothing. It closes it while another job has it open, before or after that job's write.
Nobody else has changed the file, so that job's close must succeed. If the idle job has a descriptor, it may be writing in place.
Another job is then refused, and must succeed once the file has been closed."""
from rig import *

SAVE = "open,0,world,w,rst write,0,a,0,2 close,0"
wrong = []


def start_idle(first: str) -> tuple[Path, Path, Mpi]:
    where, gates = folder(rst=b"o" * 8), folder()
    idle = Mpi("mpich", 2, where, f"{first} barrier 0/open,0,self,w,rst 0/pause,{gates}/idle 0/close,0")
    reaches(gates / "idle")
    return where, gates, idle


def judge(where: Path, idle: Mpi, saver: Mpi) -> None:
    if not (idle.is_clean and saver.is_clean and runs(where / "rst") == "a4o4" and listing(where, marks=True) == ["rst"]):
        wrong.append(f"the save: {saver}, the file is {runs(where / 'rst')}, the folder has {os.listdir(where)}")


for steps in ["{pause} write,0,a,0,2", "write,0,a,0,2 {pause}"]:
    where, gates, idle = start_idle("")
    saver = Mpi("mpich", 2, where, f"open,0,world,w,rst {steps.format(pause=f'barrier pause,{gates}/saver')} close,0")
    reaches(gates / "saver")
    for name, job in [("idle", idle), ("saver", saver)]:
        (gates / name).touch()
        job.wait()
    judge(where, idle, saver)

where, gates, idle = start_idle("1/fopen,0,rst")
if Mpi("mpich", 2, where, SAVE).wait().outcomes("open") != ["ERR_FILE_IN_USE"] * 2:
    wrong.append("a job was let in beside a descriptor")
(gates / "idle").touch()
judge(where, idle.wait(), Mpi("mpich", 2, where, SAVE).wait())
verdict(not wrong, "; ".join(wrong) or "all were saved")
