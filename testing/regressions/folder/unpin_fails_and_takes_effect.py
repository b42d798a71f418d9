#!/usr/bin/python3
"""The rule of one outcome: `unpin` takes effect if and only if it succeeds. The description of a pinned checkpoint begins to give EIO,
as when a storage target goes away, just as the job has replaced it. The call gives SHEAF_UNAVAILABLE, but the pin has gone, and once the
target is back the next save deletes the checkpoint. With CONTROL=1 there is no error. This takes 70 s.
"""
import errno
import os
from pathlib import Path

from trap import ALWAYS, NAMES, OK, Folder, Job, Trap, client, kept, require, verdict

CALLER = client(Path(__file__).with_name("caller.c"))


def save(*numbers):
    with Job(folder, 2, wrap=lambda rank: [CALLER]) as job:
        require(all(job.call("write", "f", number).status == OK for number in numbers), "a save failed")
        job.leave()


folder = Folder(SHEAF_KEEP="2")
save(1, 2)
require(folder.sheaf("pin", "f", 1).returncode == 0, "the pin was refused")
trap = Trap(folder).on("rename * -> f.sheaf/1/description", "holdafter")
with Job(folder, 2, wrap=lambda rank: [CALLER], **trap.env) as job:
    job.start("unpin", "f", 1)
    trap.wait()
    if not os.environ.get("CONTROL"):
        trap.on("read f.sheaf/1/description", "fail", errno.EIO, span=ALWAYS)
    trap.go()
    status = job.finish().status
    job.leave()
save(3, 4)
verdict((status == OK) == (1 not in kept(folder, "f")), f"unpin of 1 gives {NAMES[status]}, and two saves later f has {kept(folder, 'f')}")
