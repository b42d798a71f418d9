#!/usr/bin/python3
"""Promises 50 and 53. A rank's rename of its draft's note is overtaken: by another rank's sync, by another job's commit, or, for a dead
job's note, by another commit's. On ceph-fuse it must never look up the name that it was renaming to."""
from rig import *

wrong = []


def held_at(note, ranks, where, steps):
    """A job whose rank 0 has come to its rename of a `note`, and the gate that lets it go on."""
    lost, gate = LostRenames(), folder() / "gate"
    held = {"LD_PRELOAD": f"{layer('mpich')}:{lost.shim}:{shim(HERE / 'trip.c')}", "TRIP": f"rename 0 {gate} */{note}"}
    job = Mpi("mpich", ranks, where, steps.format(gate=gate), each={0: held}, **lost.env)
    reaches(gate)
    return job, gate, lost


def saves(where, letter):
    job = Mpi("mpich", 1, where, f"open,0,world,wc,rst put,0,{letter},0,8 close,0").wait()
    require(job.is_clean, f"the rival: {job}")


def judge(case, job, lost, is_right):
    if lost.looked_up() or job.hung or not is_right:
        wrong.append(f"{case}: {job}, and it looked up {lost.looked_up()}")


where, second = folder(), folder() / "second"
steps = f"open,0,self,wc,rst 0/put,0,a,0,4 1/put,0,a,4,4 barrier 1/pause,{second} sync,0 1/sh,touch${{{{IFS}}}}{{gate}} barrier close,0"
job, gate, lost = held_at("*.unsynced", 2, where, steps)
second.touch()
job.wait()
judge("two ranks sync", job, lost, job.is_clean and runs(where / "rst") == "a8" and os.listdir(where) == ["rst"])

# The dead job's draft keeps the rival from removing the directories.
where = folder()
Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,x,0,8 sync,0 crash").wait()
job, gate, lost = held_at("*.unsynced", 1, where, "open,0,world,wc,rst put,0,a,0,8 sync,0 close,0")
saves(where, "b")
gate.touch()
job.wait()
judge("a rival commits", job, lost, len(job.errors) == 2 and runs(where / "rst") == "b8")

where = folder()
notes = where / "sheaf-incomplete/.rst"
notes.mkdir(parents=True)
(notes / f"{1:016x}.blank").symlink_to(f"../rst.{1:016x}")
job, gate, lost = held_at(f"{1:016x}.blank", 1, where, "open,0,world,wc,rst put,0,a,0,8 close,0 " * 2)
saves(where, "b")
gate.touch()
job.wait()
judge("two commits clear up", job, lost, job.outcomes("close")[-1:] == ["ok"] and runs(where / "rst") == "a8" and os.listdir(where) == ["rst"])
verdict(not wrong, "; ".join(wrong) or "no destination of a lost rename was looked up")
