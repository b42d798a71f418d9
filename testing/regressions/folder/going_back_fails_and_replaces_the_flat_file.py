#!/usr/bin/python3
"""The rule of one outcome: `go_back` takes effect if and only if it succeeds. A flat file has 1, 2 and 3, and a job goes back to 1. The
rename that removes 3 is denied (lasting EIO does the same, after 46 s). The call fails, but the flat file has been replaced by
checkpoint 1, and stays so while 3 is the newest. With CONTROL=1 the rename works.
"""
import errno
import os
from pathlib import Path

from trap import ALWAYS, NAMES, OK, Folder, Job, Trap, client, kept, require, verdict

CALLER = client(Path(__file__).with_name("caller.c"))
folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="3")
trap = {} if os.environ.get("CONTROL") else Trap(folder).on("rename f.sheaf/3 -> *", "fail", errno.EPERM, span=ALWAYS).env
with Job(folder, 2, wrap=lambda rank: [CALLER], **trap) as job:
    require(all(job.call("write", "f", number).status == OK for number in (1, 2, 3)), "a save failed")
    status = job.call("go_back", "f", 1).status
    job.leave()
at_path = (folder.dir / "f").read_bytes()[0]
verdict(at_path == (1 if status == OK else 3), f"going back gives {NAMES[status]} and keeps {kept(folder, 'f')}, and f is {at_path}")
