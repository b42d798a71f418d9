#!/usr/bin/python3
"""Rows 4 and 6, although row 38 lets .sheaf be deleted only while no job runs. The slots in .sheaf/runs are deleted during a save, and
rank 0 dies. If that is just after the commit, the others must not be told that the save has failed. If it is after one of them has
returned, and the other is paused, both must have one status. With CONTROL=1 nothing is deleted."""
import os
import signal

from trap import Folder, Job, MiB, OK, Trap, found_in, kill_and_wait, name, require, restart, send, verdict, whole

load = whole(MiB, 3)


def purge_and_kill(folder, job):
    if os.environ.get("CONTROL") != "1":
        for slot in found_in(folder.dir, ".sheaf/runs/*/[0-9]*"):
            slot.unlink(missing_ok=True)
    kill_and_wait(job.ranks[0].pid)


def after_the_commit():
    folder = Folder(SHEAF_KEEP="1")
    trap = Trap(folder).on("rename * -> f.sheaf/2", "holdafter")
    with Job(folder, 3, 3, wrap=trap.only(0)) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        job.call("fill", 2), job.start("write", "f", 2), trap.wait()
        purge_and_kill(folder, job)
        return job.finish(without=[0]).status, restart(folder, load, "f").number


def after_a_return():
    folder = Folder()
    trap = Trap(folder).on("rename * -> f.sheaf/1", "holdafter")
    with Job(folder, 3, 3, wrap=trap.only(0)) as job:
        job.call("load", load), job.call("fill", 1), job.start("write", "f", 1), trap.wait()
        send(job.ranks[2].pid, signal.SIGSTOP)
        kill_and_wait(job.ranks[0].pid)
        first = job.finish(without=[0, 2]).status
        purge_and_kill(folder, job)
        send(job.ranks[2].pid, signal.SIGCONT)
        return first, job.finish(without=[0, 1]).status


(status, newest), (first, second) = after_the_commit(), after_a_return()
verdict((status == OK) == (newest == 2) and first == second,
        f"save 2 gave {name(status)}, and a restart read {newest}; in the other job, rank 1 got {name(first)} and rank 2 {name(second)}")
