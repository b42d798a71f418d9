#!/usr/bin/python3
"""Row 34: a flat DIR/FILE is replaced before any rank sees success. Row 38 lets .work be deleted only while no job runs. The staged link
to the new image is deleted from there just after the commit. The checkpoint is whole, so after success the file must be that checkpoint.
With CONTROL=1 nothing is deleted."""

import os

from trap import Folder, Job, MiB, OK, SCRATCH, Trap, found_in, image, name, saves, verdict, whole

load, folder, log = whole(MiB), Folder(SHEAF_FORMAT="flat"), SCRATCH / "log"
saves(folder, load, "f", 1)
trap = Trap(folder).on("rename * -> f.sheaf/2", "holdafter")
with Job(folder, 2, log=log, **trap.env) as job:
    job.call("load", load), job.call("fill", 2), job.start("write", "f", 2), trap.wait()
    [staged] = found_in(folder.dir, "f.sheaf/.work/turn/*/image")
    if os.environ.get("CONTROL") != "1":
        staged.unlink()
    trap.go()
    saved = job.finish()
    job.leave()
shown = [number for number in (1, 2) if (folder.dir / "f").read_bytes() == image(MiB, number)]
verdict(
    saved.status != OK or shown == [2],
    f"the save gave {name(saved.status)}, the file is checkpoint {shown}, and the job logged {log.read_text()[:200]!r}",
)
