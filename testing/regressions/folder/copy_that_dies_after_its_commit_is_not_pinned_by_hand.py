#!/usr/bin/python3
"""Rows 291 and 423: `copy` commits the checkpoint and pins it, by hand, or commits nothing.

The command is killed just after its commit. A second copy is refused, since the number is there. `sheaf ls` calls it pinned by
SHEAF_KEEP_EVERY, and `sheaf rm --after` in the archive removes it without a word. With CONTROL=1 the copy is not killed.
"""
import json
import os

from trap import Folder, MiB, Trap, kept, require, saves, verdict, whole

run, archive = Folder(), Folder()
saves(run, whole(MiB), "f", 1, 2)
require(run.sheaf("copy", "f", "--checkpoint", 1, "--to", archive.dir).returncode == 0, "the first copy fails")
fault = {} if os.environ.get("CONTROL") else Trap(archive).on("rename * -> f.sheaf/2", "killafter").env
run.sheaf("copy", "f", "--to", archive.dir, **fault)
again = run.sheaf("copy", "f", "--to", archive.dir)
pin = json.loads(archive.sheaf("ls", "f", "--json").stdout)["files"][0]["checkpoints"][-1].get("pinned")
archive.sheaf("rm", "f", "--after", 1)
left = kept(archive, "f")
verdict(2 in left, f"a second copy exits with {again.returncode}, the pin is {pin}, and `rm --after 1` leaves {left}")
