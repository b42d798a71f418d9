#!/usr/bin/python3
"""Promises 13 and 43: while a job runs, the old run that it has started from is moved to another file system, and a symbolic link takes its
place. SHEAF_FROM still leads to all the same checkpoints, so the job must be able to save a new file. Needs root, for a tmpfs."""
from trap import *

load = whole(MiB)


def save_of_a_new_file(is_moved):
    other = Folder()
    saves(other, load, "f", 1)
    with mounted("-t", "tmpfs", "tmpfs") as archive, Job(Folder(SHEAF_FROM=str(other.dir)), 2) as job:
        require(job.read(load, "f").status == OK and job.save(load, "f", 2).status == OK, "the restart failed")
        if is_moved:
            run("mv", other.dir, archive / "run")
            other.dir.symlink_to(archive / "run")
        return job.save(load, "history-2", 1)


require(save_of_a_new_file(False).status == OK, "the control failed")
saved = save_of_a_new_file(True)
verdict(saved.status == OK, f"the save gave {name(saved.status)} after {saved.seconds} s {saved.error}")
