#!/usr/bin/python3
"""A limit in docs/folder.md. A `chmod` comes just before a flat save's rename, and the job dies just after it. The new file must
be whole, with the mode from before or after that `chmod`. A second `chmod` must last."""
import os
from contextlib import suppress

from trap import OK, Folder, Hung, Job, MiB, Trap, eventually, require, restart, saves, verdict, whole

BEFORE, AFTER = 0o440, 0o400

os.umask(0o022)
folder = Folder(SHEAF_FORMAT="flat")
path = folder.dir / "sea"
saves(folder, whole(MiB), "sea", 1)
path.chmod(BEFORE)
# That link is made after the last look at the old file's rights.
trap = Trap(folder).on("link */displacing-*", "hold").on("@(rename|exchange) * -> sea", "killafter")
with Job(folder, 1, 1, **trap.env) as job, suppress(Hung):
    job.call("load", whole(MiB, 1))
    job.call("fill", 2)
    job.start("write", "sea", 2)
    trap.wait()
    path.chmod(AFTER)
    trap.go()
    require(eventually(lambda: len(trap.hits()) == 2, 30), "the job did not reach its rename")
    job.finish()

[image] = (folder.dir / "sea.sheaf/2").glob("*-0-0")
require(path.samefile(image), "the job died before its rename")
after_death = path.stat().st_mode & 0o777
path.chmod(AFTER)
is_whole = restart(folder, whole(MiB), "sea", expected=2).status == OK
saves(folder, whole(MiB), "sea", 3)
in_the_end = path.stat().st_mode & 0o777
holds = is_whole and after_death in (BEFORE, AFTER) and in_the_end == AFTER
verdict(holds, f"the file had mode {after_death:o} after the death, and {in_the_end:o} after a second chmod and a save")
