#!/usr/bin/python3
"""Of two jobs that write one file, the first to close wins. The file system has no locks, and a job is held in the copy back of a file with two names.
One rank of another job saves by the other name. It must be refused, or its bytes must stay. If the first job dies there instead, that name can
still be saved, at the second try at the latest. And saves that meet nobody keep the links, and leave no attribute."""
from rig import *

NO_LOCKS = shim(HERE / "no_locks.c")
BY_ALL, BY_ONE = "open,0,world,w,latest write,0,b,0,8 close,0", "0/open,0,self,w,latest 0/put,0,b,0,16 0/close,0"


def linked():
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "latest")
    return where


def save(where, steps):
    return Mpi("mpich", 2, where, steps, preload=[NO_LOCKS]).wait(100)


def held_in_the_copy_back():
    where, gate = linked(), folder() / "gate"
    job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,a,0,16 close,0", preload=[shim(HERE / "trip.c"), NO_LOCKS], TRIP=f"write 0 {gate} *.copy")
    reaches(gate)
    return where, gate, job


wrong = []
where = linked()
for steps in BY_ALL, BY_ALL, BY_ONE:
    job = save(where, steps)
    if not job.is_clean or runs(where / "rst") != "b16" or not (where / "rst").samefile(where / "latest") or os.listxattr(where / "rst"):
        wrong.append(f"a save that meets nobody: {job}, {job.notices}, {os.listxattr(where / 'rst')}")

where, gate, first = held_in_the_copy_back()
rival = save(where, BY_ONE)
gate.touch()
if not first.wait(100).is_clean or runs(where / "rst") != "a16" or rival.is_clean and runs(where / "latest") != "b16":
    wrong.append(f"the first: {first}. The rival: {rival}. {runs(where / 'rst')}, {runs(where / 'latest')}")

for steps, tries in (BY_ALL, 1), (BY_ONE, 2):
    where, _, first = held_in_the_copy_back()
    first.kill()
    if not any(save(where, steps).is_clean for _ in range(tries)) or runs(where / "latest") != "b16" or runs(where / "rst") != "a16":
        wrong.append(f"after a crash, {steps} leaves {runs(where / 'rst')}, {runs(where / 'latest')}")
verdict(not wrong, "\n".join(wrong) or "no save was undone")
