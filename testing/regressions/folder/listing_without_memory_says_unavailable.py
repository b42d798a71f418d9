#!/usr/bin/python3
"""Promise 27. A rank is at its limit on memory, so the C library cannot list a directory. The save must succeed, or give NO_MEMORY."""
import errno
import re
import resource
from pathlib import Path

from trap import ALWAYS, NO_MEMORY, OK, Folder, Job, MiB, Trap, name, require, verdict, whole

folder, load = Folder(), whole(4096, 1)
trap = Trap(folder)
with Job(folder, 1, 1, patience=120, **trap.env) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    mapped = int(re.search(r"VmSize:\s*(\d+)", Path(f"/proc/{job.ranks[0].pid}/status").read_text())[1]) << 10
    job.call("rlimit", 0, resource.RLIMIT_AS, mapped + 24 * MiB)
    trap.on("opendir f.sheaf*", "fail", errno.ENOMEM, span=ALWAYS)
    saved = job.save(load, "f", 2)
verdict(saved.status in (OK, NO_MEMORY), f"the save gives {name(saved.status)}: {saved.error}")
