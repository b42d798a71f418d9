#!/usr/bin/python3
"""The rule of one outcome: `go_back` takes effect if and only if it succeeds. A file has 1, which is pinned, and 2 and 3. A job goes back
to 1, and its root is slow at one rename. Meanwhile another job saves 4, which lets 2 expire, or somebody pins 2. In a third case that
rename is denied. Each time `sheaf_go_back` gives SHEAF_OK, and the job's next resume gets a later checkpoint than 1. With CONTROL=1
nobody interferes.
"""
import errno
import os
from pathlib import Path

from trap import ALWAYS, NAMES, OK, Folder, Job, Trap, client, kept, require, verdict

CALLER = client(Path(__file__).with_name("caller.c"))
IS_CONTROL = bool(os.environ.get("CONTROL"))


def job_in(folder, **env):
    return Job(folder, 2, wrap=lambda rank: [CALLER], **env)


def save(folder, *numbers):
    with job_in(folder) as job:
        require(all(job.call("write", "f", number).status == OK for number in numbers), "a save failed")
        job.leave()


found = {}
for case, number in ("another save", 3), ("a pin", 2), ("a denial", 2):
    folder = Folder(SHEAF_KEEP="2")
    save(folder, 1)
    require(folder.sheaf("pin", "f", 1).returncode == 0, "the pin was refused")
    save(folder, 2, 3)
    is_denied = case == "a denial" and not IS_CONTROL
    trap = Trap(folder).on(f"rename f.sheaf/{number} -> *", *(("fail", errno.EPERM, 0, ALWAYS) if is_denied else ("hold",)))
    with job_in(folder, **trap.env) as job:
        job.start("go_back", "f", 1)
        trap.wait()
        if case == "another save" and not IS_CONTROL:
            save(folder, 4)
        if case == "a pin" and not IS_CONTROL:
            require(folder.sheaf("pin", "f", 2).returncode == 0, "the second pin was refused")
        trap.go()
        found[case] = NAMES[job.finish().status], kept(folder, "f"), job.call("resume", "f", 0).number
verdict(all(status != "OK" or not {2, 3} & set(left) for status, left, _ in found.values()),
        f"going back to 1 gives, leaves, and then resumes: {found}")
