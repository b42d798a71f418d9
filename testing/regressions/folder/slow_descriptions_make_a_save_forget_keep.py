#!/usr/bin/python3
"""Promise 44: a file remembers its `keep`.

A job raises `keep` to 10, and `sheaf rm --after 2` goes back to before that, which leaves the note `sheaf-keep-10`. The folder has no
user attributes, as on Lustre by default, or after `cp -r`. As the next job begins its save, reads stall for two seconds.
The save gives up on every description, and with no policy to raise it drops the note too. It keeps 2, and deletes checkpoint 1.

CONTROL=1 leaves the stall out."""

import os
import threading
import time

from trap import ALWAYS, Folder, MiB, OK, Trap, eventually, name, require, restart, saves, verdict, whole

folder, load = Folder(), whole(MiB)
saves(folder, load, "f", 1, 2)
saves(folder, load, "f", 3, 4, SHEAF_KEEP="10")
require(folder.sheaf("rm", "f", "--after", 2).returncode == 0, "going back failed")
for directory in (folder.dir / "f.sheaf").glob("[0-9]*"):
    for attribute in os.listxattr(directory):
        if attribute.startswith("user."):
            os.removexattr(directory, attribute)

stall = {}
if os.environ.get("CONTROL") != "1":
    trap = Trap(folder).on("read f.sheaf/*/description", "hold", span=ALWAYS)
    stall = trap.env
    threading.Thread(target=lambda: (eventually(trap.hits, 60), time.sleep(2), trap.go()), daemon=True).start()
saves(folder, load, "f", 3, **stall)

read = restart(folder, load, "f", 1)
left = sorted(path.name for path in (folder.dir / "f.sheaf").iterdir())
verdict(
    (read.status, read.wrong) == (OK, 0), f"the file keeps 10 and has had 3. It holds {left}, and checkpoint 1 gives {name(read.status)}"
)
