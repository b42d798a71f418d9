#!/usr/bin/python3
"""Promises 46 and 135: what has expired is freed, and a save needs room only beside the kept checkpoints.
A container restarts from a checkpoint that came with its image, or that is mounted into its folder. That directory cannot be renamed.
No later checkpoint then expires, nothing says so, and every save fails once the disk is full."""
import os
import shutil
from contextlib import ExitStack

from trap import Folder, Job, MiB, NAMES, OK, SCRATCH, attempt, kept, mounted, new_name, require, run, saves, verdict, whole

LOAD = whole(4 * MiB)
IS_CONTROL = os.environ.get("CONTROL") == "1"


def in_image(stack, disk, start):
    (disk / "upper").mkdir(), (disk / "work").mkdir()
    # Without redirect_dir, which is Linux's default, overlayfs renames no directory of a lower layer.
    options = f"lowerdir={start},upperdir={disk}/upper,workdir={disk}/work,redirect_dir={'on' if IS_CONTROL else 'off'}"
    return stack.enter_context(mounted("-t", "overlay", "-o", options, "overlay"))


def as_volume(stack, disk, start):
    shutil.copytree(start / "f.sheaf/1", disk / "f.sheaf/1")
    if not IS_CONTROL:
        run("mount", "--bind", "-o", "ro", start / "f.sheaf/1", disk / "f.sheaf/1")
        stack.callback(attempt, "umount", "--lazy", disk / "f.sheaf/1")
    return disk


def problem_with(put_in_place):
    start, log = Folder(), SCRATCH / new_name()
    saves(start, LOAD, "f", 1)
    with ExitStack() as stack:
        disk = stack.enter_context(mounted("-t", "tmpfs", "-o", "size=36m", "tmpfs"))
        folder = Folder(put_in_place(stack, disk, start.dir))
        with Job(folder, 2, log=log) as job:
            read = job.read(LOAD, "f")
            require((read.status, read.number, read.wrong) == (OK, 1, 0), f"the restart failed: {read}")
            for number in range(2, 16):
                said = log.read_text()
                saved = job.save(LOAD, "f", number)
                if saved.status != OK:
                    return (f"{put_in_place.__name__}: save {number} is {NAMES[saved.status]}, with {kept(folder, 'f')} kept "
                            f"in place of 2, after {said.count('WARN')} warnings")


problems = list(filter(None, map(problem_with, (in_image, as_volume))))
verdict(not problems, "; ".join(problems) or "later checkpoints expire, and all saves succeed")
