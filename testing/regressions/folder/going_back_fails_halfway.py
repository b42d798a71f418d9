#!/usr/bin/python3
"""Row 245: `go_back` takes effect if and only if it succeeds. A file has 1, 2 and 3, and a job goes back to 1. Once 3 has gone, the rename
of 2 is denied. If the call fails, 3 must come back, and so must the flat file. With CONTROL=1 nothing is denied.
"""
import errno
import os
from pathlib import Path

from trap import ALWAYS, NAMES, OK, Folder, Job, Trap, client, kept, require, verdict

CALLER = client(Path(__file__).with_name("caller.c"))
for format_name in "segments", "flat":
    folder = Folder(SHEAF_KEEP="3", SHEAF_FORMAT=format_name)
    trap = {} if os.environ.get("CONTROL") else Trap(folder).on("rename f.sheaf/2 -> *", "fail", errno.EPERM, span=ALWAYS).env
    with Job(folder, 2, wrap=lambda rank: [CALLER], **trap) as job:
        require(all(job.call("write", "f", number).status == OK for number in (1, 2, 3)), "a save failed")
        before = format_name == "flat" and (folder.dir / "f").read_bytes()
        status = job.call("go_back", "f", 1).status
        left = kept(folder, "f")
        if left != ([1] if status == OK else [1, 2, 3]):
            verdict(False, f"in {format_name} going back gives {NAMES[status]}, and leaves {left}")
        if before and (before == (folder.dir / "f").read_bytes()) == (status == OK):
            verdict(False, f"going back gives {NAMES[status]}, and the flat file disagrees")
        if (saved := job.call("write", "f", 4)).status != OK:
            verdict(False, f"in {format_name} the next save gives {saved}")
verdict(True, "going back has taken effect just if it has succeeded")
