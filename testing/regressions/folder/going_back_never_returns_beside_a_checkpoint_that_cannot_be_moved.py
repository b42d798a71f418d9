#!/usr/bin/python3
"""Rows 22 and 133: every call ends. A file has 1, 2 and 3, and a job goes back to 1. The directory of 2 keeps giving EIO to a rename,
while all else works. 3 has gone by then, so the job tries for ever. With CONTROL=1 there is no error. This takes 100 s.
"""
import errno
import os
from pathlib import Path

from trap import ALWAYS, NAMES, OK, Folder, Job, Trap, client, kept, require, verdict

CALLER = client(Path(__file__).with_name("caller.c"))
folder = Folder(SHEAF_KEEP="3")
trap = {} if os.environ.get("CONTROL") else Trap(folder).on("rename f.sheaf/2 -> *", "fail", errno.EIO, span=ALWAYS).env
with Job(folder, 2, patience=100, wrap=lambda rank: [CALLER], **trap) as job:
    require(all(job.call("write", "f", number).status == OK for number in (1, 2, 3)), "a save failed")
    outcome = job.call("go_back", "f", 1)
verdict(True, f"going back gives {NAMES[outcome.status]} after {outcome.seconds} s, and leaves {kept(folder, 'f')}")
