#!/usr/bin/python3
"""Promise 33: a folder that was full for a moment fails no call that it has room for. A write that finds it full may have stored
nearly all its bytes. Those are written again elsewhere, so they must not keep their room, which the close of a flat file needs."""

import errno
import sys

from steps import HERE, Folder, MiB, exported, require, require_root, take, verdict

sys.path.insert(0, str(HERE.parent / "folder"))
from trap import Trap, mounted

FAILED_WRITES = 12
STEPS = ["open a world new sheaf:f", "view a 0+ 512 2048", f"write_all a 0 {8 * MiB} c", "close a"]

require_root("mount a disk")
# The draft and the image take 32 MiB each.
with mounted("-t", "tmpfs", "-o", "size=70m", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat", SHEAF_COMPRESS="off")
    trap = Trap(folder).on("write f.sheaf/.work/drafts/*/group-*/*", "lie", errno.ENOSPC, span=FAILED_WRITES)
    job = take(folder, STEPS, ranks=4, preload=[trap.env["LD_PRELOAD"]], **trap.env)
    require(len(trap.hits()) == FAILED_WRITES, f"only {len(trap.hits())} writes have failed")
    found = exported(folder, "f")
verdict(not job.failures() and found == f"c*{32 * MiB}", f"{job.failures()} failed, and the file is {found}")
