#!/usr/bin/python3
"""Promises 47 and 53. A job writes and syncs a file with two names, and deletes the name by which it has it open. Before its close,
another job saves a new file there. Whatever that close then gives, each name must have its job's bytes."""
from in_place import both_names, linked
from rig import Mpi, folder, reaches, verdict

where, gate = linked(), folder() / "gate"
job = Mpi("mpich", 1, where, f"open,0,world,w,rst write,0,a,0,8 sync,0 delete,rst pause,{gate} close,0")
reaches(gate)
rival = Mpi("mpich", 1, where, "open,0,world,oc,rst write,0,b,0,4 close,0").wait(100)
gate.touch()
is_right = not job.wait(100).hung and rival.is_clean and both_names(where) == ["b4", "a8o8"]
verdict(is_right, f"the job: {job}, its rival: {rival}, and the names have {both_names(where)}")
