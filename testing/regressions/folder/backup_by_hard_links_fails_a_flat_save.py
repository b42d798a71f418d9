#!/usr/bin/python3
"""Promise 9. A backup by `cp -al` links all of f.sheaf, with the image that a flat save has yet to write. That save must succeed,
and the backup must restart from the checkpoint before."""
from trap import OK, Folder, Job, MiB, Trap, image, name, require, restart, run, saves, verdict, whole

folder, backup, load = Folder(SHEAF_FORMAT="flat"), Folder(), whole(MiB)
saves(folder, load, "f", 1)
trap = Trap(folder).on("fsync */unsealed.*", "hold")
with Job(folder, 2, **trap.env) as job:
    job.call("load", load)
    job.call("fill", 2)
    job.start("write", "f", 2)
    trap.wait()
    run("cp", "-al", folder.dir / "f.sheaf", backup.dir)
    trap.go()
    saved = job.finish()
require(restart(backup, load, "f")[:3] == (OK, 1, 0), "the backup does not restart")
# This frees the backup's link to the image, which must not harm the original.
saves(backup, load, "f", 3)
is_whole = (folder.dir / "f").read_bytes() == image(MiB, 2) and restart(folder, load, "f")[:3] == (OK, 2, 0)
verdict(saved.status == OK and is_whole, f"the save gave {name(saved.status)}: {saved.error}")
