#!/usr/bin/python3
"""Rows 133 and 22: if a folder turns read-only, a call ends within 60 s, unless it may have committed or has lost a rank. A healthy job
of two ranks asks whether to stop, with its flag set, once its folder is read-only or has no inode left. The root tries for ever to record
the answer. With CONTROL=1 the folder stays as it was.
"""
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from trap import NAMES, OK, Folder, Hung, Job, attempt, client, mounted, require, require_root, run, verdict

require_root("mount a disk")
CALLER = client(Path(__file__).with_name("caller.c"))


def turn_read_only(disk):
    run("mount", "-o", "remount,ro", disk)


def use_up_inodes(disk):
    attempt("rm", "-r", *disk.glob("store/.sheaf/reserve*"))
    with suppress(OSError):
        for number in range(400):
            (disk / f"other-{number}").touch()


def answer_after(fault):
    with mounted("-t", "tmpfs", "-o", "size=40m,nr_inodes=300", "tmpfs") as disk:
        with Job(Folder(disk / "store"), 2, patience=65, wrap=lambda rank: [CALLER]) as job:
            require(job.call("write", "f", 1).status == OK and job.call("resume", "f", 0).status == OK, "the job did not get going")
            job.call("stop", "-", 0)
            if not os.environ.get("CONTROL"):
                fault(disk)
            try:
                return NAMES[job.call("stop", "-", 1).status]
            except Hung:
                return "no answer in 65 s"


found = dict(zip(["read-only", "no inodes"], ThreadPoolExecutor().map(answer_after, [turn_read_only, use_up_inodes]), strict=False))
verdict(all(answer in NAMES for answer in found.values()), f"should_stop gives {found}")
